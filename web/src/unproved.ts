export type Check =
  | "network"
  | "roster"
  | "signers"
  | "signature"
  | "action"
  | "path"
  | "position"
  | "state"
  | "body"
  | "lines"
  | "reply";

/** Something that a node or a file claims does not hold. */
export class Unproved extends Error {
  constructor(
    readonly check: Check,
    complaint: string,
  ) {
    super(complaint);
  }
}

export function prove(holds: unknown, check: Check, complaint: string): asserts holds {
  if (!holds) throw new Unproved(check, complaint);
}
