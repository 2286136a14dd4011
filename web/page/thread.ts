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
  ) {}

  get hasEarlier(): boolean {
    return this.posts.value.at(-1)?.previous !== undefined && this.posts.value.length < MAX_POSTS;
  }

  async refresh(): Promise<void> {
    this.space.value = await this.connection.read(queries.space(this.number));
    const posts: WholePost[] = [];
    for (let next = this.space.value.value?.newestPost; next !== undefined && posts.length < this.#wanted; ) {
      const post = this.#known.get(next) ?? (await this.#fetch(next));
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

  /** Reads the posts again, since their authors may have erased some. */
  async reread(): Promise<void> {
    const numbers = [...this.#known.keys()];
    for (const { value } of numbers.length > 0 ? await this.connection.readAll(numbers.map(queries.post)) : []) {
      if (value) this.#known.set(value.number, value);
    }
    this.posts.value = this.posts.value.map((post) => this.#known.get(post.number) ?? post);
  }

  /** A record that is certified names only posts that exist, and reads never go backward. */
  async #fetch(number: bigint): Promise<WholePost> {
    const post = (await this.connection.read(queries.post(number))).value as WholePost;
    this.#known.set(number, post);
    return post;
  }
}
