// Gives mishaps.c its orders. It needs `cc`.
import { execFile } from 'node:child_process';
import { closeSync, openSync, readFileSync, realpathSync, writeFileSync, writeSync } from 'node:fs';
import { fileURLToPath } from 'node:url';
import { promisify } from 'node:util';

export const CALLS = { write: 1, sync: 2, read: 4, open: 8, relink: 16, idle: 32 };
const [STRUCK_AT, CLOCK_AT, PATH_AT, ORDERS_BYTES] = [24, 28, 32, 64];
const EVER = 2 ** 30;

const integers = (...values) => Buffer.from(Int32Array.from(values).buffer);

export class Mishaps {
  #orders;

  static build(federation) {
    return promisify(execFile)('cc', ['-shared', '-fPIC', '-O1', '-o', federation.path('mishaps.so'), fileURLToPath(new URL('mishaps.c', import.meta.url))]);
  }

  /** It strikes a process that is started with `environment`. */
  constructor(federation, name, folder) {
    this.#orders = federation.path(`${name}.orders`);
    writeFileSync(this.#orders, Buffer.alloc(ORDERS_BYTES));
    this.environment = { LD_PRELOAD: federation.path('mishaps.so'), MISHAP_ORDERS: this.#orders, MISHAP_FOLDER: `${realpathSync(folder)}/` };
  }

  /** Of those calls on files with that part in their path, some are spared, and then so many are struck. */
  order({ calls, pathPart = '', spared = 0, times = EVER, error = 0, delayMillis = 0, stops = false }) {
    this.#write(0, integers(0, spared, times, error, delayMillis, Number(stops), 0));
    this.#write(PATH_AT, Buffer.from(`${pathPart}\0`));
    this.#write(0, integers(calls));
  }

  /** Until the end, the node goes on gossiping but executes no block. */
  holdLedger() {
    this.order({ calls: CALLS.idle, pathPart: 'applier' });
  }

  /** Gives the number of calls that were struck. */
  end() {
    const { struck } = this;
    this.order({ calls: 0 });
    return struck;
  }

  get struck() {
    return readFileSync(this.#orders).readInt32LE(STRUCK_AT);
  }

  stepClock(offsetSeconds) {
    this.#write(CLOCK_AT, integers(offsetSeconds));
  }

  #write(at, bytes) {
    const file = openSync(this.#orders, 'r+');
    writeSync(file, bytes, 0, bytes.length, at);
    closeSync(file);
  }
}

/** Restarts every node with the shim, and gives their mishaps by id. */
export async function equip({ federation, machines, recorder }) {
  await Mishaps.build(federation);
  const all = machines.map((machine) => new Mishaps(federation, `node${machine.id}`, machine.path('data')));
  await Promise.all(machines.map(async (machine) => {
    machine.furtherEnvironment = all[machine.id].environment;
    await machine.restartWith([]);
    await recorder.untilWell(machine.id);
  }));
  return all;
}
