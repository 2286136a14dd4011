// A pairing takes tens of milliseconds in JavaScript, so certificates are checked on threads of their own.
import { availableParallelism } from 'node:os';
import { Worker, isMainThread, parentPort } from 'node:worker_threads';
import { bls12_381 } from '@noble/curves/bls12-381.js';
import { fromHex } from './encoding.js';

const CIPHERSUITE = 'BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_';
const THREADS = Math.max(3, Math.min(6, availableParallelism() - 2));

const threads = [];

/** The longest that a check has taken, queueing included. If it is seconds, the clients were slow, whatever the network was. */
export let slowestCheckMillis = 0;

/** FastAggregateVerify. Everything is in hexadecimal. */
export async function aggregateHolds(keys, message, signature) {
  while (threads.length < THREADS) {
    const thread = { worker: new Worker(new URL(import.meta.url)), waiting: [] };
    thread.worker.on('message', (holds) => thread.waiting.shift()(holds));
    threads.push(thread);
  }
  const idlest = threads.reduce((a, b) => (b.waiting.length < a.waiting.length ? b : a));
  idlest.worker.postMessage({ keys, message, signature });
  const started = Date.now();
  const holds = await new Promise((resolve) => idlest.waiting.push(resolve));
  slowestCheckMillis = Math.max(slowestCheckMillis, Date.now() - started);
  return holds;
}

if (!isMainThread) {
  const scheme = bls12_381.shortSignatures;
  const points = new Map();
  const pointOf = (key) => points.get(key) ?? points.set(key, bls12_381.G2.Point.fromHex(key)).get(key);
  parentPort.on('message', ({ keys, message, signature }) => {
    try {
      const sum = keys.map(pointOf).reduce((a, b) => a.add(b));
      parentPort.postMessage(scheme.verify(fromHex(signature), scheme.hash(fromHex(message), CIPHERSUITE), sum));
    } catch {
      parentPort.postMessage(false);
    }
  });
}
