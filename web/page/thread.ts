import { signal } from "@preact/signals";
import { queries, type Reading, type Space, type WholePost } from "../src/index.ts";
import type { Connection } from "./connection.ts";

const POSTS_PER_PAGE = 20;
const MAX_POSTS = 200;

/** A space's posts, newest first. Each names the one before it, so no node can leave one out. */
export class Thread {
  readonly space = signal<Reading<Space | undefined> | undefined>(undefined);
  readonly posts = signal<readonly WholePost[]>([]);
  readonly #known = new Map<bigint, WholePost>();
  #wanted = POSTS_PER_PAGE;

  constructor(
    private readonly connection: Connection,
    private readonly number: bigint,
    /** The post to begin at, if not the newest. */
    private readonly first: bigint | undefined,
  ) {}

  /** The post before those that are shown, if there is one. */
  get earlier(): bigint | undefined {
    return this.posts.value.at(-1)?.previous;
  }

  get isFull(): boolean {
    return this.posts.value.length >= MAX_POSTS;
  }

  async refresh(): Promise<void> {
    this.space.value = await this.connection.read(queries.space(this.number));
    const posts: WholePost[] = [];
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

  showEarlier(): Promise<void> {
    this.#wanted = Math.min(this.posts.value.length + POSTS_PER_PAGE, MAX_POSTS);
    return this.refresh();
  }

  /** Reads the posts again, since some may have been erased. */
  async reread(): Promise<void> {
    const numbers = [...this.#known.keys()];
    for (const { value } of numbers.length > 0 ? await this.connection.readAll(numbers.map(queries.post)) : []) {
      if (value) this.#known.set(value.number, value);
    }
    this.posts.value = this.posts.value.map((post) => this.#known.get(post.number) ?? post);
  }

  async #fetch(number: bigint): Promise<WholePost | undefined> {
    const post = (await this.connection.read(queries.post(number))).value;
    if (post) this.#known.set(number, post);
    return post;
  }
}
