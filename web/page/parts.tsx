/** The few pieces that every view is made of. */
import { type Signal, useSignal } from "@preact/signals";
import type { ComponentChildren, JSX } from "preact";
import { useEffect, useId, useLayoutEffect, useRef, useState } from "preact/hooks";
import { type AnyEntry, type Client, parseAccountName, pause, type Setback } from "../src/index.ts";
import { keepDraftOf } from "./drafts.ts";
import { knownUnit, networkUnit } from "./unit.ts";
import { complaint, setbackWords } from "./words.ts";

export const POLL_MILLIS = 1_500;
/** For so long a member who shows a code is taken to be watching the page, though they do not touch it. */
export const WAITING_MILLIS = 5 * 60_000;

let touchedAt = performance.now();
for (const sign of ["pointerdown", "keydown", "focus", "visibilitychange", "online"]) {
  addEventListener(sign, () => {
    touchedAt = performance.now();
  });
}

/**
 * Repeats a look while the view is on screen, one at a time. A look that fails shows as the connection's trouble.
 *
 * Most open pages are being looked at by nobody, and every look costs a node. So once the member has not touched the page for
 * `steadyMillis`, it waits half as long as it has been left alone: 15 looks in the first ten minutes, and 12 in the day after.
 */
export function useEvery(
  millis: number,
  look: () => Promise<unknown>,
  restartOn: unknown[] = [],
  steadyMillis = 0,
): void {
  // Before the first paint, so that the request is on its way while the browser lays the page out.
  useLayoutEffect(() => {
    let isShown = true;
    (async () => {
      for (let lookedAt = -Infinity; isShown; await pause(millis)) {
        const aloneMillis = lookedAt - touchedAt - steadyMillis;
        if (document.hidden || performance.now() - lookedAt < aloneMillis / 2) continue;
        await look().catch(() => {});
        lookedAt = performance.now();
      }
    })();
    return () => {
      isShown = false;
    };
  }, restartOn);
}

/** What a repeated look gave last. */
export function useWatched<T>(look: () => Promise<T>, restartOn: unknown[] = [], millis = POLL_MILLIS) {
  const seen = useSignal<T | undefined>(undefined);
  const looks = useRef(0);
  const keepNewest = async () => {
    const own = ++looks.current;
    const value = await look();
    if (own === looks.current) seen.value = value;
  };
  useEvery(millis, keepNewest, restartOn);
  return seen;
}

/** The time, for a view that says how old something is. The view is drawn again each second. */
export function useNow(): number {
  const [, redraw] = useState(0);
  useEffect(() => {
    const timer = setInterval(() => redraw(Date.now()), 1_000);
    return () => clearInterval(timer);
  }, []);
  return Date.now();
}

/** What an asynchronous step gives, once it has. */
export function useLoaded<T>(load: () => Promise<T>, restartOn: unknown[] = []) {
  const loaded = useSignal<T | undefined>(undefined);
  useEffect(() => {
    load().then(
      (value) => {
        loaded.value = value;
      },
      () => {},
    );
  }, restartOn);
  return loaded;
}

/** Shows its children once it has what they need, or else what went wrong. */
export function Loaded<T>({ load, children }: { load: () => Promise<T>; children: (value: T) => ComponentChildren }) {
  const tries = useSignal(0);
  const result = useLoaded<{ value: T } | { error: string }>(
    () =>
      load().then(
        (value) => ({ value }),
        (thrown) => ({ error: complaint(thrown) }),
      ),
    [tries.value],
  ).value;
  if (!result) return <p class="faint">Looking…</p>;
  if ("value" in result) return <>{children(result.value)}</>;
  return (
    <>
      <p class="bad" role="alert">
        {result.error}
      </p>
      <Form button="Try again" quiet onSubmit={() => tries.value++} />
    </>
  );
}

export function Card(props: { title: ComponentChildren; children: ComponentChildren; class?: string }) {
  const id = useId();
  return (
    <section class={`card ${props.class ?? ""}`} aria-labelledby={id}>
      <h2 id={id}>{props.title}</h2>
      {props.children}
    </section>
  );
}

const ROWS_AT_A_TIME = 25;

/** A list that may have thousands of rows. */
export function LongList<T>({
  label,
  items,
  children,
}: {
  label: string;
  items: readonly T[];
  children: (item: T) => ComponentChildren;
}) {
  const shown = useSignal(ROWS_AT_A_TIME);
  const hidden = items.length - shown.value;
  return (
    <>
      <ul class="lines wrapping" aria-label={label}>
        {items.slice(0, shown.value).map(children)}
      </ul>
      {hidden > 0 && (
        <Form
          button={`Show more of the other ${hidden}`}
          quiet
          onSubmit={() => {
            shown.value *= 4;
          }}
        />
      )}
    </>
  );
}

/** Its children exist, and so read from the network, only while it is open. */
export function Folded({ summary, children }: { summary: ComponentChildren; children: ComponentChildren }) {
  const isOpen = useSignal(false);
  return (
    <details
      onToggle={({ currentTarget }) => {
        isOpen.value = currentTarget.open;
      }}
    >
      <summary>{summary}</summary>
      {isOpen.value && children}
    </details>
  );
}

/** Why something that is not in the outbox takes so long. */
export function Delay({ setback, children }: { setback: Signal<Setback | undefined>; children?: ComponentChildren }) {
  return (
    <div role="status" class="pinned">
      {setback.value && (
        <div class="notice waiting">
          The co-ops' nodes have not agreed on it yet. {setbackWords(setback.value)} Still trying.
          {children}
        </div>
      )}
    </div>
  );
}

export type Fields = (name: string) => string;

interface FormProps {
  readonly button: string;
  /** Whatever it throws is shown under the form, and what was typed is kept. So it is if it gives `false`. */
  readonly onSubmit: (field: Fields, data: FormData) => Promise<unknown> | unknown;
  readonly quiet?: boolean;
  readonly children?: ComponentChildren;
}

export function Form({ button, onSubmit, quiet, children }: FormProps) {
  const error = useSignal("");
  const isBusy = useSignal(false);
  const element = useRef<HTMLFormElement>(null);
  useLayoutEffect(() => keepDraftOf(element.current as HTMLFormElement, button), []);
  const submit = async (form: HTMLFormElement) => {
    if (isBusy.value) return;
    const data = new FormData(form);
    isBusy.value = true;
    error.value = "";
    try {
      if ((await onSubmit((name) => String(data.get(name) ?? "").trim(), data)) !== false) form.reset();
    } catch (thrown) {
      error.value = complaint(thrown);
      const first = form.querySelector("input");
      first?.focus();
      first?.select();
    }
    isBusy.value = false;
  };
  return (
    <form
      ref={element}
      onSubmit={(event) => {
        event.preventDefault();
        submit(event.currentTarget);
      }}
    >
      {children}
      <button type="submit" class={quiet ? "quiet" : ""} aria-busy={isBusy.value}>
        {button}
      </button>
      {error.value && (
        <p class="bad" role="alert">
          {error.value}
        </p>
      )}
    </form>
  );
}

interface FieldProps {
  readonly label: string;
  readonly name: string;
  readonly hint?: string;
  readonly initial?: string;
  readonly rows?: number;
  readonly numeric?: boolean;
  readonly optional?: boolean;
}

export function Field({ label, name, hint, initial, rows, numeric, optional }: FieldProps) {
  const id = useId();
  const shared = {
    id,
    name,
    defaultValue: initial,
    required: !optional,
    autocomplete: "off",
    "aria-describedby": hint && `${id}-hint`,
  };
  return (
    <div class="field">
      <label for={id}>{label}</label>
      {rows ? (
        <textarea {...shared} rows={rows} />
      ) : (
        <input
          {...shared}
          type="text"
          inputmode={numeric ? (networkUnit.value?.decimals ? "decimal" : "numeric") : "text"}
        />
      )}
      {hint && <small id={`${id}-hint`}>{hint}</small>}
    </div>
  );
}

export function FileField({ label, name, hint, optional }: FieldProps) {
  const id = useId();
  return (
    <div class="field">
      <label for={id}>{label}</label>
      <input id={id} name={name} type="file" required={!optional} aria-describedby={`${id}-hint`} />
      <small id={`${id}-hint`}>{hint}</small>
    </div>
  );
}

export function Choice({ label, name, options }: { label: string; name: string; options: readonly string[] }) {
  const id = useId();
  return (
    <div class="field">
      <label for={id}>{label}</label>
      <select id={id} name={name}>
        {options.map((option) => (
          <option key={option}>{option}</option>
        ))}
      </select>
    </div>
  );
}

/** A file input that fills its box, so that a file can be dropped anywhere on it. */
export function FileDrop({
  label,
  onFile,
  isPhoto,
}: {
  label: string;
  onFile: (file: File) => void;
  isPhoto?: boolean;
}) {
  const take = (file: File | undefined) => file && onFile(file);
  return (
    <label class="drop">
      {label}
      <input
        type="file"
        {...(isPhoto && { accept: "image/*", capture: "environment" })}
        onChange={({ currentTarget }) => {
          take(currentTarget.files?.[0]);
          currentTarget.value = "";
        }}
        onDrop={(event) => {
          event.preventDefault();
          take(event.dataTransfer?.files[0]);
        }}
      />
    </label>
  );
}

/** Takes the keyboard's focus when it appears, because what had the focus has just gone. */
export function Focused(props: { children: ComponentChildren }): JSX.Element {
  const element = useRef<HTMLDivElement>(null);
  useEffect(() => element.current?.focus({ preventScroll: true }), []);
  return (
    <div ref={element} tabindex={-1}>
      {props.children}
    </div>
  );
}

export function download(name: string, contents: string | Uint8Array): void {
  const blob = new Blob([typeof contents === "string" ? contents : Uint8Array.from(contents)], {
    type: "application/octet-stream",
  });
  Object.assign(document.createElement("a"), { href: URL.createObjectURL(blob), download: name }).click();
}

export function ReceiptButton({ client, entry }: { client: Client; entry: AnyEntry }) {
  const { position } = entry.receipt.inclusion;
  const save = () => download(`${position}.receipt`, client.verifier.receiptFile(entry));
  const lacksRosters = entry.receipt.block.header.epoch >= client.verifier.knownRosters;
  return (
    <button
      type="button"
      class="link"
      onClick={save}
      disabled={lacksRosters}
      aria-label={`Download receipt ${position}`}
    >
      Receipt
    </button>
  );
}

export function wholeNumber(written: string, what: string): bigint {
  if (!/^\d{1,18}$/.test(written)) throw new RangeError(`${what} must be a whole number, in digits only.`);
  return BigInt(written);
}

export function amountOf(written: string): bigint {
  const amount = knownUnit().parse(written);
  if (amount <= 0n) throw new RangeError(`The amount must be at least ${knownUnit().plain(1n)}.`);
  return amount;
}

export const accountsIn = (written: string) =>
  written
    .split(/[\s,;]+/)
    .filter(Boolean)
    .map(parseAccountName);
