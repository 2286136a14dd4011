import { createReadStream, createWriteStream } from 'node:fs';
import { createInterface } from 'node:readline';

/** Milliseconds since 1970, by a clock that never steps. */
export const now = () => Math.round(performance.timeOrigin + performance.now());

/** The record: one JSON object a line, each with its `kind` and the time `at` which the clients saw it. */
export class Log {
  #stream;

  constructor(path) {
    this.#stream = createWriteStream(path);
  }

  static async read(path) {
    const entries = [];
    for await (const line of createInterface({ input: createReadStream(path) })) entries.push(JSON.parse(line));
    return entries;
  }

  add(kind, fields) {
    const entry = { kind, at: now(), ...fields };
    if (!this.#stream.writableEnded) this.#stream.write(JSON.stringify(entry) + '\n');
    return entry;
  }

  /** Adds an entry that whoever watches the run sees too. */
  announce(kind, fields) {
    console.log(new Date().toISOString().slice(11, 23), kind, JSON.stringify(fields));
    return this.add(kind, fields);
  }

  close() {
    return new Promise((resolve) => this.#stream.end(resolve));
  }
}
