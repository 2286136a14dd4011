/** An outbox in a folder, for Node. It is imported apart, as `commons-ledger/folder-store`, so that the rest runs in a browser. */
import { randomUUID } from "node:crypto";
import { existsSync, mkdirSync, readdirSync, readFileSync, renameSync, rmSync, writeFileSync } from "node:fs";
import { open, rename, rm, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { labelledHash } from "./crypto.ts";
import type { OutboxStore } from "./outbox.ts";
import { toHex } from "./wire.ts";

/**
 * Processes share it without a lock, which a crash could leave behind. `newest/` holds one empty file, named after the action that
 * was added last. Renaming that file adds an action, and fails if another process has renamed it first.
 */
export class FolderStore implements OutboxStore {
  /** Give each account of each network a folder of its own. */
  constructor(private readonly folder: string) {
    if (existsSync(this.#path("newest"))) return;
    const draft = this.#path(randomUUID());
    mkdirSync(draft, { recursive: true, mode: 0o700 });
    writeFileSync(join(draft, "none"), "");
    try {
      renameSync(draft, this.#path("newest"));
    } catch (error) {
      rmSync(draft, { recursive: true });
      if (!existsSync(this.#path("newest"))) throw error;
    }
  }

  actions(): string[] {
    this.#finishNewest();
    return namesIn(this.folder)
      .filter((name) => name.endsWith(".action"))
      .flatMap((name) => ifThere(() => readFileSync(this.#path(name), "utf8")) ?? []);
  }

  async add(id: string, action: string, check: () => Promise<void>): Promise<void> {
    await this.#write(`${id}.draft`, action);
    for (let isAdded = false; !isAdded; ) {
      const seen = this.#finishNewest();
      await check().catch(async (error) => {
        await rm(this.#path(`${id}.draft`));
        throw error;
      });
      isAdded = this.#move(join("newest", seen), join("newest", id));
    }
    this.#move(`${id}.draft`, `${id}.action`);
    await this.#sync();
  }

  async remove(id: string): Promise<void> {
    await rm(this.#path(`${id}.action`), { force: true });
    await this.#sync();
  }

  async note(name: string): Promise<string | undefined> {
    return ifThere(() => readFileSync(this.#path(fileOfNote(name)), "utf8"));
  }

  updateNote(name: string, update: (before: string | undefined) => string): Promise<void> {
    const updated = this.#updating.then(async () => this.#write(fileOfNote(name), update(await this.note(name))));
    this.#updating = updated.catch(() => {});
    return updated;
  }

  #updating = Promise.resolve();

  /** Whoever added the newest action may not have given it its name yet, or may have crashed. */
  #finishNewest(): string {
    const [id] = namesIn(this.#path("newest"));
    if (id === undefined) throw new Error(`${this.#path("newest")} has lost its file; remove that folder`);
    this.#move(`${id}.draft`, `${id}.action`);
    return id;
  }

  #move(from: string, to: string): boolean {
    const moved = ifThere(() => {
      renameSync(this.#path(from), this.#path(to));
      return true;
    });
    return moved === true;
  }

  async #write(name: string, contents: string): Promise<void> {
    const partial = this.#path(`${randomUUID()}.partial`);
    await writeFile(partial, contents, { flush: true });
    await rename(partial, this.#path(name));
    await this.#sync();
  }

  async #sync(): Promise<void> {
    // Windows cannot open a folder.
    if (process.platform === "win32") return;
    const folder = await open(this.folder);
    await folder.sync().finally(() => folder.close());
  }

  #path(name: string): string {
    return join(this.folder, name);
  }
}

/** macOS leaves hidden files in a folder that it shows or copies. */
const namesIn = (folder: string) => readdirSync(folder).filter((name) => !name.startsWith("."));

const fileOfNote = (name: string) => `${toHex(labelledHash(name))}.note`;

function ifThere<T>(use: () => T): T | undefined {
  try {
    return use();
  } catch (error) {
    if ((error as NodeJS.ErrnoException).code === "ENOENT") return undefined;
    throw error;
  }
}
