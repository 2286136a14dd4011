// Promises 390 and 392. Beside the faults, tills pay with deadlines: through the TypeScript library, which needs `npm ci` in web/, and at the port of a mirror
// that is killed again and again. Each order has its own reference, so the final order shows how often it was paid. At the end the port is asked every key again.
import { readFileSync } from 'node:fs';
import { setTimeout as sleep } from 'node:timers/promises';
import { changes, seedOf } from '../protocol/actions.js';
import { Random } from '../random.js';
import { Folder, nameOf } from '../record/folder.js';
import { now } from '../record/log.js';
import { forEach } from '../trials.js';
import { loadLibrary } from './library.js';

const TILLS = 6;
const CREDITS = 1_000_000;
const DEADLINE_SECONDS = [2, 3, 8];
const LIFE_MILLIS = [10_000, 40_000];
const PAUSE_MILLIS = 500;
const DONE = 0;

const keys = [];
let port;

export class Port {
  #folder;
  #words;
  #url;
  #operation;
  #log;

  constructor({ federation, recorder, spareAddress }, payer, payee) {
    this.#folder = new Folder(federation, 'till', payer);
    this.#words = ['mirror', '--account', nameOf(payer.account), '--pay-as', 'me', '--pay-port', spareAddress(1).split(':')[1]];
    this.#url = `http://${spareAddress(1)}/v1/`;
    this.#operation = { kind: 'transfer', from: nameOf(payer.account), to: nameOf(payee.account), amount: 1, public: true };
    this.#log = recorder.log;
  }

  /** Gives the function that kills it. */
  start() {
    let command;
    const ended = this.#folder.run(this.#words, (started) => (command = started)).then(({ code, said }) => code !== null && this.#log.announce('died', { node: 'mirror', code, said }));
    const kill = () => command.kill('SIGKILL');
    process.on('exit', kill);
    return () => (kill(), ended);
  }

  /** The name to send with a key that is made now. */
  async run() {
    for (; ; await sleep(PAUSE_MILLIS)) {
      const { run } = await this.#fetch('run').catch(() => ({}));
      if (run) return run;
    }
  }

  async pay(key, seconds, run) {
    for (; ; await sleep(PAUSE_MILLIS)) {
      const { status, outcome, position } = await this.#ask(key, seconds, run).catch(() => ({}));
      if (status < 500) return this.#log.add('till', { by: 'port', reference: key, ending: outcome ?? status, position });
    }
  }

  #ask(key, seconds, run) {
    const headers = { 'idempotency-key': key, 'content-type': 'application/json', ...(run && { 'port-run': run }) };
    return this.#fetch(`operations?deadline=${seconds}`, { method: 'POST', headers, body: JSON.stringify({ ...this.#operation, reference: key }) });
  }

  async #fetch(path, request = {}) {
    const token = readFileSync(this.#folder.path('port.token'), 'utf8').trim();
    return (await fetch(this.#url + path, { ...request, headers: { ...request.headers, authorization: `Bearer ${token}` } })).json();
  }
}

async function libraryTill({ federation, recorder: { log } }, payer, payee) {
  const { Client, Member, OutcomeUnknown, SigningKey, settle } = await loadLibrary(federation);
  const client = new Client({ network: federation.network, nodes: federation.access.addresses });
  const member = new Member(client, BigInt(payer.account), new SigningKey(seedOf(payer.keys)));
  const insist = (paying) => paying.catch((error) => (error instanceof OutcomeUnknown ? insist(settle(client, error.action)) : Promise.reject(error)));
  return async (reference, seconds) => {
    const started = now();
    const { kind, entry } = await insist(member.actWithin({ kind: 'transfer', recipient: BigInt(payee.account), amount: 1n, reference }, 1_000 * seconds));
    const position = entry && Number(entry.receipt.inclusion.position);
    log.add('till', { by: 'library', reference, ending: entry ? 'done' : kind, position, seconds, millis: now() - started });
  };
}

export async function beside(scene, isOver) {
  const { crowd, council } = scene.recorder;
  const [payee, ...payers] = await Promise.all([crowd.enrol(), crowd.enrol(), crowd.enrol()]);
  for (const { account } of payers) await council.decide(() => changes.issue(account, CREDITS));
  port = new Port(scene, payers[0], payee);
  const tills = { library: await libraryTill(scene, payers[1], payee), port: (key, seconds) => (keys.push(key), port.pay(key, seconds)) };
  const [random, lives] = [new Random(scene.seed, 'tills'), new Random(scene.seed, 'port')];
  let orders = 0;
  const sell = async (pay) => {
    for (; !isOver(); await sleep(random.below(PAUSE_MILLIS))) await pay(`order-${orders++}`, random.pick(DEADLINE_SECONDS));
  };
  const selling = Promise.all(Object.values(tills).flatMap((pay) => Array.from({ length: TILLS }, () => sell(pay))));
  for (let isSelling = true; isSelling; ) {
    const kill = port.start();
    isSelling = await Promise.race([sleep(lives.between(...LIFE_MILLIS), true), selling.then(() => false)]);
    await kill();
  }
}

export async function afterwards() {
  const kill = port.start();
  await forEach(keys, TILLS, (key) => port.pay(key, DEADLINE_SECONDS.at(-1)));
  await kill();
}

export function positionsByOrder(history) {
  const paid = new Map();
  for (const { action: { operation: { reference } }, verdict, position } of history.order) {
    if (verdict === DONE && reference?.startsWith('order-')) paid.set(reference, [...(paid.get(reference) ?? []), position]);
  }
  return paid;
}

export const checks = {
  *'P3 an order is paid once if its till was told so, and otherwise never'(history) {
    const paid = positionsByOrder(history);
    for (const told of history.all('last').length > 0 ? history.all('till') : []) {
      const positions = paid.get(told.reference) ?? [];
      const isTrue = told.ending === 'done' ? positions.length === 1 && positions[0] === told.position : positions.length === 0;
      if (!isTrue || !['done', 'expired', 'displaced', 'unsent'].includes(told.ending)) yield { ...told, positions };
    }
  },

  *'each kind of till heard both yes and no'(history) {
    for (const by of ['library', 'port']) {
      const endings = new Set(history.all('till').filter((told) => told.by === by).map(({ ending }) => ending));
      if (!endings.has('done') || endings.size < 2) yield { by, endings: [...endings] };
    }
  },
};
