/** One of the ledger's lists of accounts, a part at a time. It is read only while it is unfolded. */

import { useSignal } from "@preact/signals";
import type { ComponentChildren } from "preact";
import { queries, type Range, type Sort } from "../../src/index.ts";
import { Form, useWatched } from "../parts.tsx";
import type { Session } from "../session.ts";
import { Who } from "./payee.tsx";

const SHOWN_AT_ONCE = 100;

interface Props<V> {
  readonly session: Session;
  readonly title: string;
  readonly sort: Sort<bigint, V>;
  readonly owner: bigint;
  readonly detail?: (account: bigint, value: V) => ComponentChildren;
}

export function AccountRoll<V>(props: Props<V>) {
  const isOpen = useSignal(false);
  if (props.session.connection.isInVersion1) return null;
  return (
    <details onToggle={({ currentTarget }) => (isOpen.value = currentTarget.open)}>
      <summary>{props.title}</summary>
      {isOpen.value && (
        <OpenRoll
          key={String(props.owner)}
          {...props}
          read={(from) => partOf(props.session, props.sort, props.owner, from)}
        />
      )}
    </details>
  );
}

type OpenProps<V> = Omit<Props<V>, "sort" | "owner"> & {
  readonly read: (from: bigint) => Promise<Range<bigint, V> | undefined>;
};

export const partOf = async <V,>({ connection }: Session, sort: Sort<bigint, V>, owner: bigint, from: bigint) =>
  (await connection.read(queries.entries(sort, owner, from, SHOWN_AT_ONCE))).value;

export function OpenRoll<V>({ session, title, read, detail }: OpenProps<V>) {
  const from = useSignal(0n);
  const part = useWatched(() => read(from.value), [from.value, session.receipts]).value;
  if (!part) return <p>Looking…</p>;
  return (
    <>
      <ul class="lines" aria-label={title}>
        {part.entries.map(({ key, value }) => (
          <li key={String(key)}>
            <span class="grow">
              <Who session={session} account={key} />
            </span>
            {detail?.(key, value)}
          </li>
        ))}
      </ul>
      {part.entries.length === 0 && <p class="faint">Nobody is on this list.</p>}
      <div class="row">
        {from.value > 0n && <Form button="From the start" quiet onSubmit={() => (from.value = 0n)} />}
        {part.next !== undefined && <Form button="Next part" quiet onSubmit={() => (from.value = part.next ?? 0n)} />}
      </div>
    </>
  );
}
