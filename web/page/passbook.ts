import { signal } from "@preact/signals";
import {
  type Account,
  type AccountCard,
  beginningOf,
  changeOf,
  decode,
  equal,
  type Footing,
  fromHex,
  isDenial,
  type Line,
  LinePage,
  pageOf,
  queries,
  type Reading,
  rowsBefore,
  type Setback,
  type StatementRow,
  toHex,
  walkPage,
} from "../src/index.ts";
import { type Connection, ifSoon } from "./connection.ts";
import type { Shelf } from "./shelf.ts";

const MAX_STORED_ROWS = 500;
const ROWS_AT_ONCE = 100;

const linesIn = (hex: string) => walkPage(decode(LinePage, fromHex(hex))).lines;
const newestFirst = (pages: readonly string[]) =>
  [...new Set(pages)]
    .flatMap((hex) => linesIn(hex).map(({ line }) => ({ hex, line })))
    .sort((one, other) => Number(other.line.time - one.line.time || other.line.position - one.line.position));
const hexOf = (rows: readonly StatementRow[]) => toHex(LinePage.encode(pageOf(rows)));

/** An account's balance and its newest lines, without a gap. Nothing gets in here without its proof. */
export class Passbook {
  /** Set while the nodes will not show the account to this device. Its card may prove why. */
  readonly denial = signal<{ setback: Setback; card: Reading<AccountCard | undefined> } | undefined>(undefined);
  readonly reading = signal<Reading<Account | undefined> | undefined>(undefined);
  /** The newest first. */
  readonly rows = signal<readonly StatementRow[]>([]);
  /** Why the newest lines are missing, while they are. */
  readonly trouble = signal<unknown>(undefined);
  /** Lines that it had, and that a rescue has given up. */
  readonly givenUp = signal<readonly Line[]>([]);
  /** The branch that `rows` are of. */
  #branch: string | undefined;
  /** Those of an earlier branch, until they have been compared with this one's. */
  #rowsInDoubt: readonly StatementRow[] = [];
  #branchInDoubt: string | undefined;
  #isCatchingUp = false;
  #keeping = Promise.resolve<unknown>(undefined);

  constructor(
    private readonly connection: Connection,
    private readonly account: bigint,
    private readonly shelf: Shelf,
  ) {
    const [closing, page, branch] = shelf.get("rows")?.split(" ") ?? [];
    this.#branch = branch;
    this.#loadGivenUp().catch(() => {});
    let balance = BigInt(closing ?? 0);
    this.rows.value = (page ? linesIn(page) : []).map((linked) => {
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
    const now = await this.connection.read(queries.account(this.account)).catch(async (error) => {
      if (isDenial(error))
        this.denial.value = { setback: error.last, card: await this.connection.read(queries.card(this.account)) };
      throw error;
    });
    this.denial.value = undefined;
    await this.#remember(now);
    const before = this.reading.value;
    if (this.#branch !== this.connection.branch.peek()) this.#leaveBranch();
    else if (before && (now.position < before.position || now.time < before.time)) return;
    this.reading.value = now;
    if (this.#isCatchingUp) return;
    this.#isCatchingUp = true;
    try {
      if (this.#rowsInDoubt.length > 0) await this.#compareBranches(now.value);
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

  /** The rows, if they end just where that record's lines do. */
  rowsUpTo({ lines }: Account): readonly StatementRow[] | undefined {
    const rows = this.rows.value;
    return equal(walkPage(pageOf(rows.slice(0, 1))).end.head, lines.head) ? rows : undefined;
  }

  async forgetGivenUp(): Promise<void> {
    await this.shelf.within("given-up").clear();
    await this.#loadGivenUp();
  }

  /** An earlier release kept them among the shelf's facts. */
  async #loadGivenUp(): Promise<void> {
    const kept = this.shelf.within("given-up");
    this.givenUp.value = newestFirst([...kept.values(), ...(await kept.allFiled())]).map(({ line }) => line);
  }

  /** Every line that it has shown of that branch, each as a page of its own. After a rescue nobody else may have them. */
  #shownOf(branch: string | undefined): Shelf {
    return this.shelf.within(`shown/${branch}`);
  }

  #leaveBranch(): void {
    if (this.rows.value.length > 0) [this.#rowsInDoubt, this.#branchInDoubt] = [this.rows.value, this.#branch];
    this.#branch = this.connection.branch.peek();
    this.reading.value = undefined;
    this.rows.value = [];
  }

  /** A line vouches for all before it, so the newest one that both branches have is where they part. */
  async #compareBranches(record: Account | undefined): Promise<void> {
    const shown = this.#shownOf(this.#branchInDoubt);
    const old = newestFirst([...this.#rowsInDoubt.map((row) => hexOf([row])), ...(await shown.allFiled())]);
    const pages = old.map(({ hex }) => hex);
    const places = new Map(pages.map((hex, place) => [hex, place]));
    const { time: from, position } = (old.at(-1) as { line: Line }).line;
    const { client, once } = this.connection;
    let shared: number | undefined;
    for await (const page of record ? rowsBefore(client, this.account, record, { from, ...once }) : []) {
      for (const row of page) shared ??= places.get(hexOf([row]));
      if (shared !== undefined || page.some(({ line }) => line.position <= position)) break;
    }
    await this.shelf.within("given-up").fileAll(pages.slice(0, shared));
    await this.#shownOf(this.#branch).fileAll(pages.slice(shared ?? pages.length));
    if (this.#branchInDoubt !== this.#branch) await shown.clear();
    await this.#loadGivenUp();
    this.#rowsInDoubt = [];
    this.shelf.remove("rows");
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
    const branch = this.#branch;
    const fresh = await this.#rowsBefore(record, newest);
    if (branch !== this.#branch) return;
    const joins = fresh.at(-1)?.before.position === newest?.line.position;
    this.rows.value = joins ? [...fresh, ...this.rows.value] : fresh;
    this.shelf.set("rows", `${record.balance} ${hexOf(this.rows.value.slice(0, MAX_STORED_ROWS))} ${branch}`);
  }

  async #rowsBefore(footing: Footing, known?: StatementRow): Promise<StatementRow[]> {
    const wanted = { from: known ? known.line.time : 0n, count: BigInt(ROWS_AT_ONCE), ...this.connection.once };
    const rows: StatementRow[] = [];
    const shown = this.#shownOf(this.#branch);
    try {
      for await (const page of rowsBefore(this.connection.client, this.account, footing, wanted)) {
        rows.push(...page.filter(({ line }) => line.position > (known?.line.position ?? 0n)));
        if (rows.length >= ROWS_AT_ONCE || rows.at(-1)?.before.position === known?.line.position) break;
      }
    } catch (error) {
      // The older ones may be in an archive that is away. Those that came are proved all the same.
      if (rows.length === 0) throw error;
    }
    await ifSoon(shown.fileAll(rows.map((row) => hexOf([row]))));
    return rows;
  }
}
