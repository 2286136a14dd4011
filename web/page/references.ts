import { signal } from "@preact/signals";
import { type Line, ReferenceReader, sealedReferenceIn, type Unsealed } from "../src/index.ts";
import type { Connection } from "./connection.ts";

const nameOf = ({ position, reference }: Line) => `${position} ${reference}`;

/** The sealed references that this visit has opened. None is stored, so the next visit sees an erasure. */
export class OpenedReferences {
  readonly #known = signal(new Map<string, Unsealed>());
  readonly #begunAt = performance.now();
  #retryAt = 0;

  constructor(
    private readonly connection: Connection,
    private readonly account: bigint,
  ) {}

  of(line: Line): Unsealed | undefined {
    return this.#known.value.get(nameOf(line));
  }

  /** Nothing for one that is still sealed. */
  textOf(line: Line): string | undefined {
    return sealedReferenceIn(line.reference) ? this.openingOf(line)?.text : line.reference;
  }

  openingOf(line: Line) {
    const found = this.of(line);
    return found?.state === "open" ? found.opening : undefined;
  }

  open(lines: readonly Line[]): Promise<void> {
    // A new device's keys may come at any time, but mostly just after its first look.
    const again = performance.now() >= this.#retryAt ? ["unavailable", "locked"] : ["unavailable"];
    if (again.includes("locked")) this.#retryAt = performance.now() + (performance.now() - this.#begunAt) / 2;
    return this.reopen(lines.filter((line) => again.includes(this.of(line)?.state ?? "unavailable")));
  }

  async reopen(lines: readonly Line[]): Promise<void> {
    const found = await new ReferenceReader(this.connection.client, this.account, this.connection.once).open(lines);
    if (found.size === 0) return;
    const known = new Map(this.#known.value);
    for (const line of lines) {
      const unsealed = found.get(line.position);
      if (unsealed) known.set(nameOf(line), unsealed);
    }
    this.#known.value = known;
  }
}
