import { signal } from "@preact/signals";
import type { Unit } from "../src/index.ts";

/** That of the one network which the page shows. No amount is shown or read until it is known. */
export const networkUnit = signal<Unit | undefined>(undefined);

export function knownUnit(): Unit {
  if (!networkUnit.value) throw new RangeError("No node has answered yet. Try again in a moment.");
  return networkUnit.value;
}
