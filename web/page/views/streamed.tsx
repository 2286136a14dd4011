import { useSignal } from "@preact/signals";
import type { ComponentChildren } from "preact";
import { Form, Loaded } from "../parts.tsx";

const FIRST_ROWS = 25;

interface Props<T> {
  readonly label: string;
  readonly open: () => AsyncIterable<T>;
  readonly children: (item: T) => ComponentChildren;
}

/** A list that may have 300,000 rows. It reads little more than it shows. */
export function Streamed<T>({ label, open, children }: Props<T>) {
  const wanted = useSignal(FIRST_ROWS);
  const load = async () => {
    const items: T[] = [];
    for await (const item of open()) if (items.push(item) > wanted.value) break;
    return items;
  };
  return (
    <Loaded key={wanted.value} load={load}>
      {(items) => (
        <>
          <ul class="lines wrapping" aria-label={label}>
            {items.slice(0, wanted.value).map((item, place) => (
              <li key={place}>{children(item)}</li>
            ))}
          </ul>
          {items.length === 0 && <p class="faint">There are none.</p>}
          {items.length > wanted.value && <Form button="Show more" quiet onSubmit={() => (wanted.value *= 4)} />}
        </>
      )}
    </Loaded>
  );
}
