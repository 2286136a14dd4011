/** A thread that checks aggregate signatures for a busy client, which would spend a third of its own on them. Only Node has one. */
import type { Worker } from "node:worker_threads";

interface SignatureCheck {
  /** The sum of the signers' keys, in affine coordinates. */
  readonly key: unknown;
  readonly message: Uint8Array;
  readonly signature: Uint8Array;
  readonly ciphersuite: string;
}

/** It is text, so that no file must be found beside this one. It answers in turn, and with undefined where the library throws. */
const PROGRAM = `
  const { parentPort, workerData } = require("node:worker_threads");
  import(workerData).then(({ bls12_381: { G2, shortSignatures: bls } }) =>
    parentPort.on("message", ({ key, message, signature, ciphersuite }) => {
      try {
        parentPort.postMessage(bls.verify(signature, bls.hash(message, ciphersuite), G2.Point.fromAffine(key)));
      } catch {
        parentPort.postMessage(undefined);
      }
    }),
  );`;

const waiting: ((verdict: boolean | undefined) => void)[] = [];
let thread: Worker | "none" | undefined;

/** The first call starts it. A browser has none, and nor has a bundle without the library of curves beside it. */
export function hasThread(): boolean {
  thread ??= start();
  return thread !== "none";
}

/** Undefined if there is no thread, or it has no verdict. The caller must then check by itself. */
export function checkOnThread(check: SignatureCheck): Promise<boolean | undefined> {
  if (!thread || thread === "none") return Promise.resolve(undefined);
  thread.ref();
  thread.postMessage(check);
  return new Promise((resolve) => waiting.push(resolve));
}

function start(): Worker | "none" {
  try {
    const workerData = import.meta.resolve("@noble/curves/bls12-381.js");
    const started = new (process.getBuiltinModule("node:worker_threads").Worker)(PROGRAM, {
      eval: true,
      execArgv: [],
      workerData,
    });
    started.on("message", (verdict) => {
      waiting.shift()?.(verdict);
      if (waiting.length === 0) started.unref();
    });
    // An idle thread must not keep the program from ending.
    started.unref();
    return started.on("error", doWithout).on("exit", doWithout);
  } catch {
    return "none";
  }
}

function doWithout(): void {
  thread = "none";
  for (const resolve of waiting.splice(0)) resolve(undefined);
}
