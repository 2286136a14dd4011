/** Paying somebody to whom one owes something: the payer says which debt that is for, or that it is for none. */
import { type Signal, signal } from "@preact/signals";
import type { ComponentChildren } from "preact";
import { useId } from "preact/hooks";
import { type Due, isSameName } from "../../src/index.ts";
import { claimWords, credits } from "../words.ts";

/** The oldest, and the coming months besides. The rest are under "You owe". */
const SHOWN_DEBTS = 12;
const NONE = "none";

type Chosen = Due | typeof NONE | undefined;

export interface DebtChoice {
  readonly view: ComponentChildren;
  /** Undefined for something else. It throws until the payer has chosen. */
  chosen(): Due | undefined;
}

/** @param otherwise is shown once the payer has said that it is for none of them */
export function debtChoice(
  offers: readonly Due[],
  terms: { readonly amount: bigint; readonly reference: string },
  otherwise: ComponentChildren,
): DebtChoice {
  const chosen = signal<Chosen>(undefined);
  const shown = offers.filter(({ isAhead }, place) => isAhead || place < SHOWN_DEBTS);
  return {
    view: (
      <Options key="options" offers={shown} chosen={chosen} {...terms}>
        {otherwise}
      </Options>
    ),
    chosen() {
      if (!chosen.value) throw new RangeError("First choose what this pays.");
      return chosen.value === NONE ? undefined : chosen.value;
    },
  };
}

interface Props {
  readonly offers: readonly Due[];
  readonly chosen: Signal<Chosen>;
  readonly amount: bigint;
  readonly reference: string;
  readonly children: ComponentChildren;
}

function Options({ offers, chosen, amount, reference, children }: Props) {
  const group = useId();
  const option = (value: Chosen, words: ComponentChildren, detail: string, isPossible: boolean) => (
    <label class="tick">
      <input type="radio" name={group} disabled={!isPossible} onChange={() => (chosen.value = value)} />
      <span>
        <bdi>{words}</bdi>
        <small>{detail}</small>
      </span>
    </label>
  );
  const standing = ({ left, isAhead }: Due) =>
    amount > left
      ? `Only ${credits(left)} is left of it.`
      : `${isAhead ? "Not due yet. " : ""}Then ${amount === left ? "nothing" : credits(left - amount)} is left of it.`;
  // The ledger would take it for that rent.
  const isRentsName = offers.some(({ name }) => isSameName(name, reference));
  return (
    <fieldset>
      <legend>What does this pay?</legend>
      {offers.map((due) => option(due, claimWords(due), standing(due), amount <= due.left))}
      {option(
        NONE,
        "Something else",
        isRentsName ? "That needs another reference." : "All of the above is still to be paid.",
        !isRentsName,
      )}
      {chosen.value === NONE && children}
      {chosen.value && chosen.value !== NONE && reference && !isSameName(chosen.value.name, reference) && (
        <p>
          It is paid under that debt's name, so your reference <bdi>“{reference}”</bdi> is not sent.
        </p>
      )}
    </fieldset>
  );
}
