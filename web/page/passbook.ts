import { signal } from "@preact/signals";
import {
  type Account,
  beginningOf,
  changeOf,
  decode,
  type Footing,
  fromHex,
  LinePage,
  pageOf,
  queries,
  type Reading,
  rowsBefore,
  type StatementRow,
  toHex,
  walkPage,
} from "../src/index.ts";
import { type Connection, ifSoon } from "./connection.ts";
import type { Shelf } from "./shelf.ts";

const MAX_STORED_ROWS = 500;
const ROWS_AT_ONCE = 100;

/** An account's balance and its newest lines, without a gap. Nothing gets in here without its proof. */
export class Passbook {
  readonly reading = signal<Reading<Account | undefined> | undefined>(undefined);
  /** The newest first. */
  readonly rows = signal<readonly StatementRow[]>([]);
  /** Why the newest lines are missing, while they are. */
  readonly trouble = signal<unknown>(undefined);
  #isCatchingUp = false;
  #keeping = Promise.resolve<unknown>(undefined);

  constructor(
    private readonly connection: Connection,
    private readonly account: bigint,
    private readonly shelf: Shelf,
  ) {
    const [closing, page] = shelf.get("rows")?.split(" ") ?? [];
    let balance = BigInt(closing ?? 0);
    this.rows.value = (page ? walkPage(decode(LinePage, fromHex(page))).lines : []).map((linked) => {
      balance -= changeOf(linked.line);
      return { ...linked, balance: balance + changeOf(linked.line) };
    });
  }

  get hasEarlier(): boolean {
    return (this.rows.value.at(-1)?.before.position ?? 0n) > 0n;
  }

  /** Whether the lines reach as far as the balance. */
  get isCaughtUp(): boolean {
    return this.reading.value?.value !== undefined && !this.#ahead();
  }

  async refresh(): Promise<void> {
    const now = await this.connection.read(queries.account(this.account));
    await this.#remember(now);
    const before = this.reading.value;
    if (before && now.position < before.position) return;
    this.reading.value = now;
    if (this.#isCatchingUp) return;
    this.#isCatchingUp = true;
    try {
      for (let record = this.#ahead(); record; record = this.#ahead()) await this.#catchUp(record);
      this.trouble.value = undefined;
    } catch (error) {
      this.trouble.value = error;
    }
    this.#isCatchingUp = false;
  }

  /** The balance that was last verified, in any visit. It is for when no node can be reached. */
  get lastKnown(): { balance: bigint; time: bigint } | undefined {
    const [kept, checked] = [this.#known("balance"), this.#known("checked")];
    return kept && (!checked || kept.time > checked.time) ? kept : checked;
  }

  #known(name: "balance" | "checked") {
    const [balance, time] = this.shelf.get(name)?.split(" ").map(BigInt) ?? [];
    return balance === undefined || time === undefined ? undefined : { balance, time };
  }

  /** A new balance is on the disk before it is shown. That it still holds is not worth a synced write. */
  async #remember({ value, time }: Reading<Account | undefined>): Promise<void> {
    if (!value || time < (this.lastKnown?.time ?? 0n)) return;
    const known = `${value.balance} ${time}`;
    this.shelf.set("checked", known);
    if (value.balance !== this.#known("balance")?.balance) this.#keeping = ifSoon(this.shelf.keep("balance", known));
    await this.#keeping;
  }

  async lookEarlier(): Promise<void> {
    const last = this.rows.value.at(-1);
    const earlier = last ? await this.#rowsBefore(beginningOf(last)) : [];
    if (this.rows.value.at(-1) === last) this.rows.value = [...this.rows.value, ...earlier];
  }

  /** The account's record, if it has lines that are not here yet. */
  #ahead(): Account | undefined {
    const record = this.reading.value?.value;
    return record && record.lines.position > (this.rows.value[0]?.line.position ?? 0n) ? record : undefined;
  }

  /** If too many have come to reach those that it has, it lets those go. */
  async #catchUp(record: Account): Promise<void> {
    const newest = this.rows.value[0];
    const fresh = await this.#rowsBefore(record, newest);
    const joins = fresh.at(-1)?.before.position === newest?.line.position;
    this.rows.value = joins ? [...fresh, ...this.rows.value] : fresh;
    const page = LinePage.encode(pageOf(this.rows.value.slice(0, MAX_STORED_ROWS)));
    this.shelf.set("rows", `${record.balance} ${toHex(page)}`);
  }

  async #rowsBefore(footing: Footing, known?: StatementRow): Promise<StatementRow[]> {
    const wanted = { from: known ? known.line.time : 0n, count: BigInt(ROWS_AT_ONCE), ...this.connection.once };
    const rows: StatementRow[] = [];
    try {
      for await (const page of rowsBefore(this.connection.client, this.account, footing, wanted)) {
        rows.push(...page.filter(({ line }) => line.position > (known?.line.position ?? 0n)));
        if (rows.length >= ROWS_AT_ONCE || rows.at(-1)?.before.position === known?.line.position) break;
      }
    } catch (error) {
      // The older ones may be in an archive that is away. Those that came are proved all the same.
      if (rows.length === 0) throw error;
    }
    return rows;
  }
}
