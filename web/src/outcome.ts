/** What can come of an action (PROTOCOL.md, section 3). */
import { BATCH_ROWS } from "./actions.ts";
import {
  type Codec,
  choice,
  concat,
  type Decoded,
  decode,
  fixed,
  list,
  plusOne,
  record,
  varint,
  where,
} from "./wire.ts";

const FIRST_VERDICTS = [
  "done",
  "no such account",
  "no such space",
  "no such post",
  "insufficient funds",
  "not a steward",
  "not invited",
  "already in space",
  "not in space",
  "not an admin",
  "not a moderator",
  "last admin",
  "too many spaces",
  "too many invitations",
  "not the author",
  "already erased",
  "not an operator",
  "key held by roster",
  "no such proposal",
  "approvals lacking",
  "too few seats",
  "too many seats",
  "no such seat",
  "seat taken",
  "key in use",
  "key disgraced",
  "possession unproved",
  "supply overflow",
  "proposal differs",
  "another coop",
  "coop has left",
  "operator account",
  "run differs",
  "already paid",
  "not an archive",
  "beyond the history",
  "coop has an archive",
  "authorship unproved",
  "another epoch",
] as const;
const MEMBERS_VERDICTS = [
  "no vote",
  "vote open",
  "unfit change",
  "over budget",
  "no mandate",
  "mandate exists",
  "not due",
  "payer locked",
  "banned",
  "outranked",
  "too many proposals",
  "already enrolled",
  "payer short",
  "mandate held",
  "request too old",
] as const;
const CLAIM_VERDICTS = [
  "no such claim",
  "claim exists",
  "beyond claim",
  "too many claims",
  "in debt",
  "account closed",
  "unseen name",
  "cannot tell",
  "paid meanwhile",
  "short notice",
  "beyond ceiling",
  "no such schedule",
  "too early",
  "lapsed",
  "not approved",
  "no such escrow",
  "row refused",
  "fenced",
  "fence too low",
] as const;
const POLL_AND_RECORD_VERDICTS = [
  "no such roll",
  "no such poll",
  "not on roll",
  "already voted",
  "poll closed",
  "unfit poll",
  "no bylaws",
  "not elected",
  "still kept",
  "version differs",
  "not the owner",
  "already expired",
  "bylaws stand",
  "already open",
] as const;
const PRIVACY_VERDICTS = ["already taken", "keys changed", "wrong seal"] as const;
export type Verdict =
  | (typeof FIRST_VERDICTS | typeof CLAIM_VERDICTS | typeof PRIVACY_VERDICTS | typeof MEMBERS_VERDICTS)[number]
  | (typeof POLL_AND_RECORD_VERDICTS)[number]
  | "approved"
  | "another steward"
  | "needs a vote"
  | "too soon"
  | "rule failed"
  | "over ceiling";

/** Each family of verdicts has a range of codes to itself. */
export const VERDICTS: Verdict[] = [...FIRST_VERDICTS];
for (const [index, verdict] of MEMBERS_VERDICTS.entries()) VERDICTS[50 + index] = verdict;
VERDICTS[70] = "approved";
VERDICTS[79] = "another steward";
for (const [index, verdict] of CLAIM_VERDICTS.entries()) VERDICTS[100 + index] = verdict;
VERDICTS[120] = "over ceiling";
VERDICTS[121] = "needs a vote";
VERDICTS[122] = "too soon";
VERDICTS[123] = "rule failed";
for (const [index, verdict] of POLL_AND_RECORD_VERDICTS.entries()) VERDICTS[83 + index] = verdict;
for (const [index, verdict] of PRIVACY_VERDICTS.entries()) VERDICTS[80 + index] = verdict;

const DONE_BUT_FOR_ROWS = 0x80;
const DONE_BUT_FOR_REFUSED_ROWS = 0x82;
const Plain = record({ verdict: choice(VERDICTS), created: plusOne });
/** How "rule failed" is written, so that a library which does not know it reads a refusal. */
const FAILED_RULE = { verdict: "over budget", created: 0n } as const;
const SkippedRows = where(
  list(varint, BATCH_ROWS),
  (rows) => rows.length > 0 && rows.every((row, at) => row < BATCH_ROWS && row > (rows[at - 1] ?? -1n)),
  "skipped rows do not ascend",
);

const whySkippedOf = (rows: number) =>
  where<readonly Verdict[]>(
    {
      read: (reader) => Array.from({ length: rows }, () => choice(VERDICTS).read(reader)),
      encode: (all) => concat(...all.map((why) => choice(VERDICTS).encode(why))),
    },
    (all) => !all.includes("done") && all.some((why) => why !== "already paid"),
    "skipped rows have the wrong verdicts",
  );

const SALTED = 0x81;
const ROW_SALT_BYTES = 8;

/**
 * `skippedRows` are the places of the rows that a batch left out, and `whySkipped` their verdicts, unless all are "already paid".
 * A row's `salt` keeps its hash from confirming a guess.
 */
export const Outcome: Codec<
  Decoded<typeof Plain> & {
    readonly skippedRows?: readonly bigint[];
    readonly whySkipped?: readonly Verdict[];
    readonly salt?: Uint8Array;
  }
> = {
  read(reader) {
    const first = reader.octet();
    const salted = first === SALTED ? { salt: reader.take(ROW_SALT_BYTES) } : {};
    const code = first === SALTED ? reader.octet() : first;
    if (code !== DONE_BUT_FOR_ROWS && code !== DONE_BUT_FOR_REFUSED_ROWS) {
      const [verdict, created] = [decode(choice(VERDICTS), Uint8Array.of(code)), plusOne.read(reader)];
      return verdict === FAILED_RULE.verdict && created === FAILED_RULE.created
        ? { verdict: "rule failed", created: undefined, ...salted }
        : { verdict, created, ...salted };
    }
    const skippedRows = SkippedRows.read(reader);
    const why = code === DONE_BUT_FOR_ROWS ? {} : { whySkipped: whySkippedOf(skippedRows.length).read(reader) };
    return { verdict: "done", created: undefined, skippedRows, ...why, ...salted };
  },
  encode: ({ skippedRows, whySkipped, salt, ...plain }) =>
    concat(
      ...(salt ? [Uint8Array.of(SALTED), fixed(ROW_SALT_BYTES).encode(salt)] : []),
      skippedRows
        ? concat(
            Uint8Array.of(whySkipped ? DONE_BUT_FOR_REFUSED_ROWS : DONE_BUT_FOR_ROWS),
            SkippedRows.encode(skippedRows),
          )
        : Plain.encode(plain.verdict === "rule failed" ? FAILED_RULE : plain),
      ...(whySkipped ? [whySkippedOf(whySkipped.length).encode(whySkipped)] : []),
    ),
};
export type Outcome = Decoded<typeof Outcome>;
