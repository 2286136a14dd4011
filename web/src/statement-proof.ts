/** All that a statement rests on, as a file that anyone can check offline (PROTOCOL.md, section 6.1). */
import { Anchor, EpochChange, Genesis } from "./blocks.ts";
import { LinePage, openPage, pageOf } from "./lines.ts";
import { Opening, opens, sealedReferenceIn } from "./opening.ts";
import { Answer, queries } from "./queries.ts";
import {
  beginningOf,
  type Footing,
  opened,
  type ProvedStatement,
  type Statement,
  type StatementRow,
  withBalances,
  within,
} from "./statement.ts";
import { Unit } from "./unit.ts";
import { prove } from "./unproved.ts";
import type { Verifier } from "./verifier.ts";
import { concat, list, Reader, record, text, union, varint, where } from "./wire.ts";

const LABEL = "commons/statement/1";
/** So many of the longest lines fit in a page. */
const PAGE_LINES = 4_096;

const Head = record({
  label: where(text, (label) => label === LABEL, "it does not begin as a statement's proof does"),
  genesis: Genesis,
  changes: list(EpochChange),
  account: varint,
  period: record({ from: varint, until: varint }),
  zone: text,
  answer: Answer,
});
const Part = union({ page: [0, { page: LinePage }], earlier: [1, { block: Anchor }] });
const Shown = record({ position: varint, opening: Opening });

export const isStatementProof = (file: Uint8Array) => new Reader(file).skips(text.encode(LABEL));

/** It also shows the account's record at a later block, its lines up to that block, and its last line before the period. */
export function statementProof(verifier: Verifier, { account, period, grounds }: ProvedStatement): Uint8Array {
  const { answer, lines, earlier, openings = [] } = grounds;
  const zone = Intl.DateTimeFormat().resolvedOptions().timeZone?.replace("Etc/Unknown", "") || "UTC";
  const parts = [
    Head.encode({ label: LABEL, ...verifier.lineage(answer.anchor.header.epoch), account, period, zone, answer }),
  ];
  for (let first = 0; first < lines.length; first += PAGE_LINES)
    parts.push(Part.encode({ kind: "page", page: pageOf(lines.slice(first, first + PAGE_LINES)) }));
  if (earlier) parts.push(Part.encode({ kind: "earlier", block: earlier }));
  const shown = [...openings].map(([position, opening]) => Shown.encode({ position, opening }));
  for (let first = 0; first < shown.length; first += PAGE_LINES)
    parts.push(concat(...shown.slice(first, first + PAGE_LINES)));
  return concat(...parts);
}

/** No line is left out up to `position`. */
export type CheckedStatement = Statement & Pick<ProvedStatement, "isFinal"> & { readonly position: bigint };

export async function checkStatementProof(verifier: Verifier, file: Uint8Array): Promise<CheckedStatement> {
  const reader = new Reader(file);
  const { account, period, answer, genesis, changes } = Head.read(reader);
  await verifier.checkLineage({ genesis, changes }, answer.anchor.header.epoch);
  const { value, time, position } = verifier.checkAnswer(queries.account(account), answer.proof, answer.anchor, 0n);
  prove(value, "state", "there is no such account");
  prove(period.until - 1n <= time, "position", "the block is from before the period's end");
  prove(period.until > genesis.time && period.until >= period.from, "position", "there was no such period");
  const rows: StatementRow[] = [];
  for (
    let rest: Footing = value;
    rest.lines.position > 0n && (rows.at(-1)?.line.time ?? period.from) >= period.from;
  ) {
    const part = Part.read(reader);
    if (part.kind === "earlier") {
      const { header, certificate } = part.block;
      prove(
        certificate && rest.lines.position <= header.position && header.time < period.from,
        "lines",
        "lines are left out that may be of the period",
      );
      verifier.checkHeader({ header, certificate });
      break;
    }
    for (const row of withBalances(openPage(part.page, rest.lines), rest.balance)) rows.push(row);
    rest = beginningOf(rows.at(-1) as StatementRow);
  }
  const found = within(period, rows, value.balance);
  const shown = opened(found.rows, openingsOf(found.rows, reader));
  return {
    account,
    unit: genesis.unit ?? Unit.CREDITS,
    position,
    isFinal: time >= period.until,
    ...found,
    rows: shown,
  };
}

function openingsOf(rows: readonly StatementRow[], reader: Reader): Map<bigint, Opening> {
  const references = new Map(rows.map(({ line }) => [line.position, line.reference]));
  const openings = new Map<bigint, Opening>();
  while (reader.remaining > 0) {
    const { position, opening } = Shown.read(reader);
    const sealed = sealedReferenceIn(references.get(position) ?? "");
    prove(
      sealed && opens(opening, sealed) && !openings.has(position),
      "lines",
      "a reference is not the one that was sealed",
    );
    openings.set(position, opening);
  }
  return openings;
}
