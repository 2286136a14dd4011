/** What an officer should hear before a pay run is approved or sent. */
import type { ComponentChildren } from "preact";
import {
  accountName,
  type PaymentRun,
  REPEAT_MILLIS,
  type Row,
  rowsBesideDebts,
  rowsPaidBefore,
  rowsThatStandTwice,
} from "../../src/index.ts";
import { Warning } from "../confirmation.tsx";
import type { Governed } from "../session.ts";
import { claimWords, counted, credits, figure, when } from "../words.ts";

const NAMED_ROWS = 3;
/** As in the Java library. */
const SEARCHED_LINES = 10_000n;

/** @param hasBegun its own paid rows are then on the statement, and it can no longer be changed */
export async function runWarnings(
  treasury: Governed,
  run: PaymentRun,
  hasBegun: boolean,
): Promise<ComponentChildren[]> {
  if (hasBegun) return [];
  const { session, account, time } = treasury;
  const { client, once } = session.connection;
  const [lines, beside] = await Promise.all([
    session.linesSince(treasury, time - REPEAT_MILLIS, SEARCHED_LINES).catch(() => undefined),
    rowsBesideDebts(client, account, run, once),
  ]);
  const paid = lines?.filter(({ flow }) => flow === "paid") ?? [];
  const warning = <T,>(found: ReadonlyMap<number, T>, headline: string, detail: (value: T) => string) =>
    found.size > 0 && (
      <Warning key={headline}>
        <strong>
          {counted(found.size, "row")} {headline}
        </strong>
        {[...found].slice(0, NAMED_ROWS).map(([row, value]) => {
          const { recipient, amount } = run.rows[row] as Row;
          return (
            <small
              key={row}
            >{`Row ${figure(row + 1)}, ${credits(amount)} to ${accountName(recipient)}, ${detail(value)}.`}</small>
          );
        })}
      </Warning>
    );
  return [
    !lines && (
      <Warning key="unread">
        No node gave the statement, so the page cannot tell whether these rows were paid before.
      </Warning>
    ),
    warning(
      rowsPaidBefore(run.rows, paid, time),
      "may have been paid before, under another run's name.",
      (line) => `was paid on ${when(line.time)}${line.reference ? `, as “${line.reference}”` : ""}`,
    ),
    warning(
      rowsThatStandTwice(run.rows),
      "would pay the same twice.",
      (first) => `is the same as row ${figure(first + 1)}`,
    ),
    warning(
      beside,
      "would leave a debt to the same payee unpaid.",
      ([due]) => `does not name ${due && claimWords(due)}`,
    ),
  ];
}
