import { useSignal } from "@preact/signals";
import { Choice, FileField } from "../parts.tsx";
import { DECIMAL_MARKS, ENCODINGS } from "../sheet.ts";

interface Props {
  readonly label: string;
  readonly hint: string;
  readonly sumUp: (data: FormData) => Promise<string>;
}

/** It shows what the page makes of the file before anything is signed. If that fails, it asks what the file may leave open. */
export function SheetField({ label, hint, sumUp }: Props) {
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
        <FileField label={label} name="sheet" hint={hint} />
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
