import { expect } from "@playwright/test";
import { Action, type AnyEntry, actionId, type Entry, feed, pause, queries, signAction, toHex } from "../src/index.ts";
import type { Network } from "./network.ts";

const PAYMENTS_PER_BURST = 50;
const BURST_MILLIS = 250;
const MAX_BURSTS = 1_000;
const [CAROL, STEWARD] = [2n, 3n];

/** Load beside a test: Carol pays the steward 200 times a second, while an auditor follows the feed from the first node. */
export class Crowd {
  readonly #sent: string[] = [];
  readonly #followed: AnyEntry[] = [];
  readonly #leaving = new AbortController();
  readonly #closing = new AbortController();
  readonly #paying: Promise<unknown>;
  readonly #following: Promise<unknown>;

  private constructor(private readonly network: Network) {
    this.#paying = this.#pay();
    this.#following = this.#follow();
  }

  static async gather(network: Network): Promise<Crowd> {
    await network.decide({ kind: "issue", recipient: CAROL, amount: BigInt(PAYMENTS_PER_BURST * MAX_BURSTS) });
    const crowd = new Crowd(network);
    network.stopping.signal.addEventListener("abort", () => crowd.#disperse());
    return crowd;
  }

  /** Stops, checks that each payment was made exactly once, and gives the whole order. */
  async audit(): Promise<Entry[]> {
    this.#leaving.abort();
    await this.#paying;
    const client = this.network.client();
    const balance = async () => (await client.read(queries.account(STEWARD))).value?.balance;
    await expect.poll(balance).toBe(1000n + BigInt(this.#sent.length));
    await expect.poll(() => this.#followed.length).toBeGreaterThanOrEqual(Number(client.position));
    this.#disperse();
    await this.#following;
    const actions = this.#followed.filter((entry) => "action" in entry);
    const carols = actions.filter(({ action }) => action.signer === CAROL);
    expect(carols.map(({ action }) => toHex(actionId(action))).sort()).toEqual(this.#sent.sort());
    return actions;
  }

  #disperse(): void {
    this.#leaving.abort();
    this.#closing.abort();
  }

  async #pay(): Promise<void> {
    const { key } = this.network.member("carol");
    const { verifier } = this.network.client();
    const deliveries = [];
    for (let burst = 0; burst < MAX_BURSTS && !this.#leaving.signal.aborted; burst++) {
      const actions = [];
      while (actions.length < PAYMENTS_PER_BURST) {
        const operation = { kind: "transfer", recipient: STEWARD, amount: 1n } as const;
        const action = await signAction(verifier.network, key, {
          signer: CAROL,
          number: BigInt(this.#sent.length),
          expiry: 0n,
          operation,
        });
        this.#sent.push(toHex(actionId(action)));
        actions.push({ action: toHex(Action.encode(action)) });
      }
      deliveries.push(this.#deliver(JSON.stringify(actions), burst));
      await pause(BURST_MILLIS);
    }
    await Promise.all(deliveries);
  }

  /** Takes the nodes' word, which is cheap; the audit does not. */
  async #deliver(body: string, firstNode: number): Promise<void> {
    const { urls } = this.network;
    for (let node = firstNode; !this.#closing.signal.aborted; node++) {
      const answer = await fetch(`${urls[node % urls.length]}/v1/batch`, { method: "POST", body })
        .then((response) => response.text())
        .catch(() => "");
      if (answer.match(/"outcome":"done"/g)?.length === PAYMENTS_PER_BURST) return;
      await pause(BURST_MILLIS);
    }
  }

  async #follow(): Promise<void> {
    for await (const entry of feed(this.network.client(), 0n, { signal: this.#closing.signal }))
      this.#followed.push(entry);
  }
}
