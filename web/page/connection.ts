import { signal } from "@preact/signals";
import { Client, MAX_AGE_MILLIS, type Query, type Reading, type Setback, type Trying } from "../src/index.ts";
import { Shelf } from "./shelf.ts";

const chosen = new Shelf();

/** The network that this browser trusts, and how its nodes have been behaving. */
export class Connection {
  readonly client: Client;
  readonly shelf: Shelf;
  /** Set while no node gives an answer that holds. */
  readonly trouble = signal<Setback | undefined>(undefined);
  /** Set while the newest answer's time is far from this device's clock: by how much it is older. */
  readonly ageMillis = signal<number | undefined>(undefined);
  readonly liars = signal<readonly string[]>([]);

  /** For whatever is asked again soon anyway: each node gets one try. */
  readonly once: Trying = { patienceMillis: 0, onSetback: (setback) => this.note(setback) };

  constructor(
    readonly network: string,
    readonly nodes: readonly string[],
  ) {
    this.shelf = chosen.within(network);
    this.client = new Client({ network, nodes, position: BigInt(this.shelf.get("position") ?? 0) });
  }

  static remembered(): Connection | undefined {
    const [network, nodes] = [chosen.get("network"), chosen.get("nodes")];
    return network && nodes ? new Connection(network, nodes.split(" ")) : undefined;
  }

  /** The key and the receipts stay, under their network's id. */
  static forget(): void {
    chosen.remove("network");
  }

  remember(): void {
    chosen.set("network", this.network);
    chosen.set("nodes", this.nodes.join(" "));
  }

  async read<T>(query: Query<T>): Promise<Reading<T>> {
    return (await this.readAll([query]))[0] as Reading<T>;
  }

  async readAll<T>(asked: readonly Query<T>[]): Promise<Reading<T>[]> {
    const readings = await this.client.readNewest(asked, this.once).catch((error) => {
      this.trouble.value = error.last;
      throw error;
    });
    this.trouble.value = undefined;
    const age = Date.now() - Number(readings[0]?.time);
    this.ageMillis.value = Math.abs(age) > MAX_AGE_MILLIS ? age : undefined;
    this.keepPosition();
    return readings;
  }

  keepPosition(): void {
    const { position } = this.client;
    if (position > BigInt(this.shelf.get("position") ?? 0)) this.shelf.set("position", String(position));
  }

  note({ node, reason }: Setback): void {
    if (reason === "forged" && !this.liars.value.includes(node)) this.liars.value = [...this.liars.value, node];
  }
}
