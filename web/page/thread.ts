import { signal } from "@preact/signals";
import {
  ClosedSpace,
  MAX_SEALINGS,
  type Opened,
  pause,
  queries,
  type Reading,
  type Space,
  salted,
  type WholePost,
} from "../src/index.ts";
import { canOpenSpaces } from "./closed-spaces.ts";
import type { Connection } from "./connection.ts";
import type { Session } from "./session.ts";

const POSTS_PER_PAGE = 20;
const MAX_POSTS = 200;
const STAGGER_MILLIS_PER_MEMBER = 30;

/** With its text decrypted, if it is sealed. */
export type ShownPost = WholePost & Opened;

/** A space's posts, newest first. Each names the one before it, so no node can leave one out. */
export class Thread {
  readonly space = signal<Reading<Space | undefined> | undefined>(undefined);
  readonly posts = signal<readonly ShownPost[]>([]);
  /** The space is closed, and this browser's key can only sign. */
  readonly needsNewKey = signal(false);
  readonly #known = new Map<bigint, ShownPost>();
  readonly #closed: ClosedSpace;
  #newestNote: bigint | undefined;
  #tendedFor = "";
  #wanted = POSTS_PER_PAGE;

  constructor(
    private readonly session: Session,
    private readonly number: bigint,
    /** The post to begin at, if not the newest. */
    private readonly first: bigint | undefined,
  ) {
    this.#closed = new ClosedSpace(session.member, number, this.connection.once);
  }

  private get connection(): Connection {
    return this.session.connection;
  }

  get #secrecy() {
    return this.space.value?.value?.secrecy;
  }

  /** The post before those that are shown, if there is one. */
  get earlier(): bigint | undefined {
    return this.posts.value.at(-1)?.previous;
  }

  get isFull(): boolean {
    return this.posts.value.length >= MAX_POSTS;
  }

  async refresh(): Promise<void> {
    this.space.value = await this.connection.read(queries.space(this.number));
    this.needsNewKey.value = this.#secrecy !== undefined && !(await canOpenSpaces(this.session));
    if (this.needsNewKey.value) return;
    if (this.#newestNote !== this.#secrecy?.newestNote)
      for (const { number } of this.#locked) this.#known.delete(number);
    this.#newestNote = this.#secrecy?.newestNote;
    const posts: ShownPost[] = [];
    for (
      let next = this.first ?? this.space.value.value?.newestPost;
      next !== undefined && posts.length < this.#wanted;
    ) {
      const post = this.#known.get(next) ?? (await this.#fetch(next));
      if (post?.space !== this.number) break;
      posts.push(post);
      next = post.previous;
      if (posts.length >= this.posts.value.length) this.posts.value = [...posts];
    }
    for (const number of this.#known.keys()) {
      if (number < (posts.at(-1)?.number ?? 0n)) this.#known.delete(number);
    }
  }

  /** Asks for keys, and hands them out, whenever there is news of either. */
  async tend(): Promise<void> {
    const news = `${this.#secrecy?.turn} ${this.#secrecy?.newestNote} ${this.#locked.length}`;
    if (!this.#secrecy || this.needsNewKey.value || news === this.#tendedFor) return;
    // All open pages hear the news at once, and one answer is enough.
    const members = Math.min(Number(this.space.value?.value?.members), 1_000);
    if (this.#tendedFor && this.#locked.length === 0) await pause(Math.random() * members * STAGGER_MILLIS_PER_MEMBER);
    await this.#closed.tend();
    this.#tendedFor = news;
  }

  /** It waits for the outcome, since after a refusal only the form still has the text. */
  async post(text: Uint8Array): Promise<unknown> {
    const { outbox } = this.session;
    for (let tries = 1; ; tries++) {
      const errand = await outbox.act(
        this.#secrecy ? await this.#closed.seal(text) : { kind: "post", space: this.number, body: salted(text) },
      );
      const verdict = errand.fate.kind === "receipted" && errand.fate.entry.receipt.inclusion.outcome.verdict;
      if (verdict !== "keys changed" || tries === MAX_SEALINGS) return verdict === "done";
      await outbox.dismiss(errand);
    }
  }

  showEarlier(): Promise<void> {
    this.#wanted = Math.min(this.posts.value.length + POSTS_PER_PAGE, MAX_POSTS);
    return this.refresh();
  }

  /** Reads the posts again, since some may have been erased. */
  async reread(): Promise<void> {
    const numbers = [...this.#known.keys()];
    for (const { value } of numbers.length > 0 ? await this.connection.readAll(numbers.map(queries.post)) : []) {
      if (value) this.#known.set(value.number, await this.#shown(value));
    }
    this.posts.value = this.posts.value.map((post) => this.#known.get(post.number) ?? post);
  }

  get #locked(): ShownPost[] {
    return [...this.#known.values()].filter(({ legibility }) => legibility === "awaiting key");
  }

  async #fetch(number: bigint): Promise<ShownPost | undefined> {
    const post = (await this.connection.read(queries.post(number))).value;
    if (post?.space === this.number) this.#known.set(number, await this.#shown(post));
    return this.#known.get(number);
  }

  async #shown(post: WholePost): Promise<ShownPost> {
    return this.#secrecy
      ? { ...post, ...(await this.#closed.open(post)) }
      : { ...post, legibility: post.text ? "readable" : "erased" };
  }
}
