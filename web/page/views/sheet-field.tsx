import { type Signal, useSignal } from "@preact/signals";
import type { ComponentChildren } from "preact";
import { accountName, type Bill, type Collected, type RentOperation, type Verdict } from "../../src/index.ts";
import { Choice, Field, FileField } from "../parts.tsx";
import { causeOf, refusalOf } from "../refusals.ts";
import type { Session } from "../session.ts";
import { DECIMAL_MARKS, ENCODINGS, rowsIn, totalOf } from "../sheet.ts";
import { counted, credits, figure } from "../words.ts";

const NAMED_FAILURES = 5;

interface Props {
  readonly label: string;
  readonly hint: string;
  readonly sumUp: (data: FormData) => Promise<string>;
  readonly optional?: boolean;
  /** Fields that bear on how it is read. */
  readonly children?: ComponentChildren;
}

/** It shows what the page makes of the file before anything is signed. If that fails, it asks what the file may leave open. */
export function SheetField({ label, hint, sumUp, optional = false, children }: Props) {
  const summary = useSignal("");
  const asks = useSignal(false);
  const clear = () => {
    summary.value = "";
    asks.value = false;
  };
  const read = async ({ form, type }: HTMLInputElement) => {
    if (!form) return;
    form.addEventListener("reset", clear, { once: true });
    const data = new FormData(form);
    // What was said of one file does not hold for the next.
    if (type === "file") {
      clear();
      for (const choice of ["encoding", "decimalMark"]) data.delete(choice);
    }
    summary.value = await sumUp(data).catch(() => "");
    asks.value ||= !summary.value;
  };
  return (
    <>
      <div onChange={(event) => read(event.target as HTMLInputElement)}>
        <FileField label={label} name="sheet" hint={hint} optional={optional} />
        {children}
        {asks.value && (
          <>
            <Choice label="The file was saved as" name="encoding" options={Object.keys(ENCODINGS)} />
            <Choice label="Its amounts are written" name="decimalMark" options={Object.keys(DECIMAL_MARKS)} />
          </>
        )}
      </div>
      <p aria-live="polite">{summary.value}</p>
    </>
  );
}

async function sumUpPayments(data: FormData): Promise<string> {
  const rows = await rowsIn(data);
  return `The file has ${counted(rows.length, "row")}, of ${credits(totalOf(rows))} in all.`;
}

/** A sheet of amounts, or of weights by which a total is shared. `rowsIn` reads it. */
export const PaymentsField = ({ label }: { label: string }) => (
  <SheetField
    label={label}
    hint="A CSV or xlsx file with the columns account and amount. If they hold formulas, use CSV."
    sumUp={sumUpPayments}
  >
    <Field
      label="A total to share"
      name="total"
      numeric
      optional
      hint="It is divided exactly by the column weight, hours, shares, area or patronage."
    />
  </SheetField>
);

export const Progress = ({ answered, count }: { answered: Signal<number>; count: number }) =>
  answered.value > 0 ? (
    <p class="notice waiting">
      {figure(answered.value)} of {figure(count)} have their answer. It is safe to send the sheet again.
    </p>
  ) : null;

/** Of a sheet that has one action for each row. It throws unless each is done, or has that harmless verdict. */
export async function reportSheet(
  session: Session,
  results: readonly Collected<RentOperation | Bill>[],
  what: string,
  harmless?: Verdict,
): Promise<void> {
  const verdictOf = ({ fate }: (typeof results)[number]) =>
    fate.kind === "receipted" ? fate.entry.receipt.inclusion.outcome.verdict : undefined;
  const failures = results.filter((each) => !verdictOf(each) || ![harmless, "done"].includes(verdictOf(each)));
  if (failures.length === 0) {
    session.bulk.value = { what, state: "done" };
    return;
  }
  const reasons = failures.slice(0, NAMED_FAILURES).map(async (failure) => {
    const [{ rent: operation }, verdict] = [failure, verdictOf(failure)];
    const why = verdict
      ? await causeOf(session, operation, verdict).catch(() => refusalOf(operation, verdict))
      : "It has no receipt.";
    return `${accountName(operation.change.party as bigint)}: ${why}`;
  });
  throw new Error(
    `${figure(results.length - failures.length)} of ${figure(results.length)} hold. ${(await Promise.all(reasons)).join(" ")}`,
  );
}
