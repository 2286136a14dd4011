import { signal } from "@preact/signals";
import { get, set } from "idb-keyval";
import {
  Client,
  type Learnt,
  MAX_AGE_MILLIS,
  pause,
  type Query,
  type Reading,
  type Setback,
  type Trying,
} from "../src/index.ts";
import { Shelf } from "./shelf.ts";

const chosen = new Shelf();
/** Some browsers never answer for their database. Without it the page is only slower. */
const RECALL_WAIT_MILLIS = 2_000;
const DISCOVER_AGAIN_MILLIS = 7 * 86_400_000;
/** By then the balance is shown, and its check no longer spoils the measuring of round trips. */
const DISCOVER_AFTER_MILLIS = 3_000;
const SHOW_FIRST_MILLIS = 50;

export const ifSoon = (work: Promise<unknown>) => Promise.race([work.catch(() => {}), pause(RECALL_WAIT_MILLIS)]);

/** The network that this browser trusts, and how its nodes have been behaving. */
export class Connection {
  readonly client: Client;
  readonly shelf: Shelf;
  /** Set while no node gives an answer that holds. */
  readonly trouble = signal<Setback | undefined>(undefined);
  /** Set while the newest answer's time is far from this device's clock: by how much it is older. */
  readonly ageMillis = signal<number | undefined>(undefined);
  readonly unknownVersion = signal<bigint | undefined>(undefined);
  readonly liars = signal<readonly string[]>([]);

  /** For whatever is asked again soon anyway: each node gets one try. */
  readonly once: Trying = { patienceMillis: 0, onSetback: (setback) => this.note(setback) };

  #kept = { position: 0n, isDone: Promise.resolve<unknown>(undefined) };
  #keptRosters = 0;
  #keeping = Promise.resolve();

  constructor(
    readonly network: string,
    readonly nodes: readonly string[],
  ) {
    this.shelf = chosen.within(network);
    const position = this.#known(this.#known("receipted") > this.#known("position") ? "receipted" : "position");
    this.client = new Client({ network, nodes, position });
  }

  static async remembered(): Promise<Connection | undefined> {
    await ifSoon(Shelf.recover());
    const [network, nodes] = [chosen.get("network"), chosen.get("nodes")];
    if (!network || !nodes) return undefined;
    const connection = new Connection(network, nodes.split(" "));
    await connection.#recallRosters().catch(() => {});
    connection.#spread();
    return connection;
  }

  /** The key and the receipts stay, under their network's id. */
  static async forget(): Promise<void> {
    await ifSoon(chosen.discard("network"));
    chosen.remove("network");
  }

  async remember(): Promise<void> {
    await ifSoon(Promise.all([chosen.keep("nodes", this.nodes.join(" ")), chosen.keep("network", this.network)]));
    // Without a database, the page can still look.
    chosen.set("network", this.network);
    chosen.set("nodes", this.nodes.join(" "));
    await this.#keeping;
  }

  /** The ledger's time, as far as this device can tell it. */
  get now(): bigint {
    return BigInt(Date.now() - (this.ageMillis.peek() ?? 0));
  }

  /** Whether the page asks only the nodes that the member has listed. */
  get keepsToList(): boolean {
    return this.shelf.get("keeps-to-list") !== undefined;
  }

  set keepsToList(keeps: boolean) {
    if (keeps) this.shelf.set("keeps-to-list", "yes");
    else this.shelf.remove("keeps-to-list");
  }

  async #spread(): Promise<void> {
    if (this.keepsToList) return;
    const { time = 0, found = [] } = JSON.parse(this.shelf.get("discovered") ?? "{}");
    this.client.alsoUse(found);
    if (Math.abs(Date.now() - time) < DISCOVER_AGAIN_MILLIS) return;
    await pause(DISCOVER_AFTER_MILLIS);
    const anew = await this.client.discover(this.once).catch(() => undefined);
    if (anew) this.shelf.set("discovered", JSON.stringify({ time: Date.now(), found: anew }));
  }

  async #recallRosters(): Promise<void> {
    const learnt = await Promise.race([get<Learnt>(this.network), pause(RECALL_WAIT_MILLIS)]);
    if (learnt) this.client.verifier.recall(learnt);
    this.#keptRosters = this.client.verifier.knownRosters;
  }

  /** In a database, since fifty rosters would fill the shelf. It waits a moment, so that the answer is shown first. */
  async #keepRosters(): Promise<void> {
    const { verifier } = this.client;
    if (verifier.knownRosters === this.#keptRosters) return;
    this.#keptRosters = verifier.knownRosters;
    const kept = pause(SHOW_FIRST_MILLIS).then(async () => set(this.network, await verifier.learnt()));
    await ifSoon(kept);
  }

  async read<T>(query: Query<T>): Promise<Reading<T>> {
    return (await this.readAll([query]))[0] as Reading<T>;
  }

  async readAll<T>(asked: readonly Query<T>[]): Promise<Reading<T>[]> {
    const readings = await this.client
      .readNewest(asked, this.once)
      .catch((error) => {
        this.trouble.value = error.last;
        throw error;
      })
      .finally(() => {
        this.unknownVersion.value = this.client.verifier.unknownVersion;
      });
    this.trouble.value = undefined;
    const age = Date.now() - Number(readings[0]?.time);
    this.ageMillis.value = Math.abs(age) > MAX_AGE_MILLIS ? age : undefined;
    await this.keepPosition();
    this.#keeping = this.#keeping.then(() => this.#keepRosters());
    return readings;
  }

  /** For before anything proved is shown: not even after a crash does a read go behind it. */
  async keepPosition(): Promise<void> {
    const { position } = this.client;
    if (position > this.#known("position")) this.shelf.set("position", String(position));
    if (position > this.#kept.position)
      this.#kept = { position, isDone: ifSoon(this.shelf.keepHighest("receipted", position)) };
    await this.#kept.isDone;
  }

  #known(position: "position" | "receipted"): bigint {
    return BigInt(this.shelf.get(position) ?? 0);
  }

  note({ node, reason }: Setback): void {
    if (reason === "forged" && !this.liars.value.includes(node)) this.liars.value = [...this.liars.value, node];
  }
}
