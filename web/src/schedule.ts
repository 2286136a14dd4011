/** Schedules and held credits, as the ledger has them (PROTOCOL.md, "Schedules"). */
import { LAST_DAY } from "./claims.ts";
import { hash } from "./crypto.ts";
import { HIGHEST_ACCOUNT } from "./numbering.ts";
import { RowReference } from "./row.ts";
import { RunId } from "./run-id.ts";
import { type Decoded, flag, list, optional, record, text, textOfUpTo, varint, where } from "./wire.ts";

/** So many rows apply wholly or not at all. */
export const SHORT_ROWS = 64;
const [MAX_ROWS, MAX_PAYERS] = [65_536n, 16];

const Account = where(varint, (account) => account <= HIGHEST_ACCOUNT, "no account has such a number");
const Day = where(varint, (day) => day <= LAST_DAY, "a day is from 1970 to 9999");
const ScheduleName = textOfUpTo(80, "a schedule's name");

/** After `lastDay` anybody can return what is left, and nobody release it. */
const Hold = record({ lastDay: Day, arbiter: optional(Account) });
export type Hold = Decoded<typeof Hold>;

const AnySchedule = record({
  owner: Account,
  run: where(
    RunId,
    ({ name, rows }) => !!ScheduleName.encode(name) && rows <= MAX_ROWS,
    "a schedule has at most 65,536 rows",
  ),
  firstDay: Day,
  lastDay: Day,
  secret: varint,
  legs: list(record({ payer: Account, hold: optional(Hold) }), SHORT_ROWS),
});
/** Days count from 1970 in UTC. A short list has a leg for each row. A long one has none: its owner pays every row. */
export type Schedule = Decoded<typeof AnySchedule>;

export const payersOf = ({ owner, legs }: Schedule) =>
  legs.length > 0 ? [...new Set(legs.map(({ payer }) => payer))] : [owner];

const CHECKS: [(schedule: Schedule) => boolean, string][] = [
  [({ firstDay, lastDay }) => firstDay <= lastDay, "a schedule's last day is not before its first"],
  [
    ({ run, legs }) => legs.length === (run.rows <= SHORT_ROWS ? Number(run.rows) : 0),
    "only a schedule of up to 64 rows names their payers, and holds any",
  ],
  [(schedule) => payersOf(schedule).includes(schedule.owner), "whoever proposes a schedule pays one of its rows"],
  [(schedule) => payersOf(schedule).length <= MAX_PAYERS, "a schedule has at most 16 payers"],
  [
    ({ lastDay, legs }) => legs.every(({ hold }) => !hold || hold.lastDay >= lastDay),
    "a row is held at least through its schedule's last day",
  ],
];
export const Schedule = CHECKS.reduce((codec, [holds, why]) => where(codec, holds, why), AnySchedule);

/** What its payers approve, and bind its name to. */
export const idOf = (schedule: Schedule): RunId => ({
  ...schedule.run,
  root: hash(text.encode("commons/schedule/1"), Schedule.encode(schedule)),
});

/** What is still held of one row. It is in nobody's balance. */
export const Escrow = where(
  record({
    name: ScheduleName,
    row: where(varint, (row) => row < SHORT_ROWS, "only a short list holds a row"),
    payer: Account,
    recipient: Account,
    amount: varint,
    reference: where(text, (words) => words === "" || !!RowReference.encode(words), "that is no row's reference"),
    terms: Hold,
    secret: varint,
  }),
  ({ amount, payer, recipient }) => amount > 0n && payer !== recipient,
  "a row is held for another account than its payer's",
);
export type Escrow = Decoded<typeof Escrow>;

/** So much goes to the recipient, or back to the payer. It names what is held so far, so a repeat moves nothing. */
export const Payout = where(
  record({ escrow: Escrow, releases: flag, amount: varint }),
  ({ escrow, amount }) => amount > 0n && amount <= escrow.amount,
  "that is nothing, or more than is held",
);
export type Payout = Decoded<typeof Payout>;

export const payeeOf = ({ escrow, releases }: Payout) => (releases ? escrow.recipient : escrow.payer);

/** Whether that account may decide so, up to the last day. */
export const isUpTo = ({ escrow, releases }: Pick<Payout, "escrow" | "releases">, account: bigint) =>
  account === (releases ? escrow.payer : escrow.recipient) || account === escrow.terms.arbiter;

export const utcDayAt = (time: bigint) => time / 86_400_000n;
