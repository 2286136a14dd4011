import { signal } from "@preact/signals";
import { get, set } from "idb-keyval";
import {
  Client,
  decode,
  fromHex,
  isDenial,
  type Learnt,
  MAX_AGE_MILLIS,
  pause,
  type Query,
  type Reading,
  type Setback,
  type Trying,
  toHex,
  Unit,
} from "../src/index.ts";
import { UnitCodec } from "../src/unit.ts";
import { Shelf } from "./shelf.ts";
import { networkUnit } from "./unit.ts";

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
  /** It changes with each rescue, after which nothing that was read before may be relied on. */
  readonly branch = signal("");
  readonly liars = signal<readonly string[]>([]);

  /** For whatever is asked again soon anyway: each node gets one try. */
  readonly once: Trying = { patienceMillis: 0, onSetback: (setback) => this.note(setback) };

  #kept = { place: "", isDone: Promise.resolve<unknown>(undefined) };
  #keptEpoch = "";
  #keeping = Promise.resolve();

  private constructor(
    readonly network: string,
    readonly nodes: readonly string[],
  ) {
    this.shelf = chosen.within(network);
    // Version 1 kept bare positions. The first bookmark takes their place.
    const old = this.shelf.get("bookmark") ? [] : ["position", "receipted"];
    const position = BigInt(Math.max(0, ...old.map((name) => Number(this.shelf.get(name) ?? 0))));
    this.client = new Client({ network, nodes });
    this.client.isPrivate = this.shelf.get("private") !== undefined;
    if (position > 0n) this.client.haveSeenInVersion1(position);
  }

  /** With all that this browser has learnt of that network. */
  static async to(network: string, nodes: readonly string[]): Promise<Connection> {
    const connection = new Connection(network, nodes);
    for (const restart of connection.shelf.within("restarts").values())
      connection.client.verifier.trustRestart(restart);
    await connection.#recallRosters().catch(() => {});
    connection.#recallUnit();
    connection.#bookmarkWith(connection.shelf.get("bookmark"));
    connection.branch.value = toHex(connection.client.verifier.branch.hash);
    return connection;
  }

  static async remembered(): Promise<Connection | undefined> {
    await ifSoon(Shelf.recover());
    const [network, nodes] = [chosen.get("network"), chosen.get("nodes")];
    if (!network || !nodes) return undefined;
    const connection = await Connection.to(network, nodes.split(" "));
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

  /** For a rescue that the nodes which this browser knows cannot vouch for. */
  async trustRestart(hash: string): Promise<void> {
    this.client.verifier.trustRestart(hash);
    await this.shelf.keep(`restarts/${hash}`, hash);
  }

  /** Whether the network has yet to move. Its nodes then know no named month, no request and no reference in a run's row. */
  get isInVersion1(): boolean {
    return this.version === 1n;
  }

  /** Whether a payment can name its debt. */
  get hasDebts(): boolean {
    return this.version >= 4n;
  }

  get version(): bigint {
    const { verifier } = this.client;
    return verifier.roster(verifier.epochId.number).version;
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

  /** A balance is remembered even where the genesis is not. One without a unit is from version 1. */
  #recallUnit(): void {
    const kept = this.shelf.get("unit");
    try {
      networkUnit.value =
        this.client.verifier.unit ??
        (kept ? decode(UnitCodec, fromHex(kept)) : this.shelf.get("position") ? Unit.CREDITS : undefined);
    } catch {
      // A damaged one is replaced by the first answer.
      networkUnit.value = undefined;
    }
  }

  #keepUnit(): void {
    const { unit } = this.client.verifier;
    if (!unit) return;
    networkUnit.value ??= unit;
    const encoded = toHex(UnitCodec.encode(unit));
    if (this.shelf.get("unit") !== encoded) this.shelf.set("unit", encoded);
  }

  async #recallRosters(): Promise<void> {
    const learnt = await Promise.race([get<Learnt>(this.network), pause(RECALL_WAIT_MILLIS)]);
    if (!learnt) return;
    this.client.verifier.recall(learnt);
    this.#keptEpoch = toHex(this.client.verifier.epochId.hash);
  }

  /** In a database, since fifty rosters would fill the shelf. It waits a moment, so that the answer is shown first. */
  async #keepRosters(): Promise<void> {
    const { verifier } = this.client;
    const epoch = toHex(verifier.epochId.hash);
    if (epoch === this.#keptEpoch) return;
    this.#keptEpoch = epoch;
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
        this.trouble.value = isDenial(error) ? undefined : error.last;
        throw error;
      })
      .finally(() => {
        this.unknownVersion.value = this.client.verifier.unknownVersion;
      });
    this.trouble.value = undefined;
    if (this.client.isPrivate && !this.isInVersion1) this.shelf.set("private", "yes");
    const age = Date.now() - Number(readings[0]?.time);
    this.ageMillis.value = Math.abs(age) > MAX_AGE_MILLIS ? age : undefined;
    await this.keepPosition();
    this.#keeping = this.#keeping.then(() => this.#keepRosters());
    return readings;
  }

  /** For before anything proved is shown: not even after a crash does a read go behind it. */
  async keepPosition(): Promise<void> {
    this.#keepUnit();
    const branch = toHex(this.client.verifier.branch.hash);
    const place = `${branch} ${this.client.position}`;
    if (place !== this.#kept.place) {
      // For a browser without a database.
      this.shelf.set("bookmark", this.#bookmarkWith(this.shelf.get("bookmark")));
      this.#kept = { place, isDone: ifSoon(this.shelf.keepUpdated("bookmark", (kept) => this.#bookmarkWith(kept))) };
    }
    this.branch.value = branch;
    await this.#kept.isDone;
  }

  /** Adds what an earlier visit or another tab has seen. */
  #bookmarkWith(kept: string | undefined): string {
    try {
      if (kept) this.client.resume(fromHex(kept));
    } catch {
      // A damaged one is replaced.
    }
    return toHex(this.client.bookmark());
  }

  note({ node, reason }: Setback): void {
    if (reason === "forged" && !this.liars.value.includes(node)) this.liars.value = [...this.liars.value, node];
  }
}
