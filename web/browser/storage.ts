/** What an earlier release has left: a network's folder, and all that a page has stored, as JSON. */
import { execFileSync } from "node:child_process";
import { readFileSync } from "node:fs";
import { fileURLToPath } from "node:url";
import { type Browser, type Page, test } from "@playwright/test";
import { TaggedRequest } from "../src/frames.ts";
import { parseKeyFile, type SigningKey } from "../src/index.ts";
import { Reader } from "../src/wire.ts";
import { Network } from "./network.ts";
import { Person } from "./person.ts";

export const CENTURY_MILLIS = 36_500 * 86_400_000;
const PKCS8_X25519_PREFIX = Buffer.from("302e020100300506032b656e04220420", "hex");

export const fileOf = (version: number, name: "storage.json" | "network.tar.gz") =>
  fileURLToPath(new URL(`version-${version}/${name}`, import.meta.url));

/** It stops the nodes for that. */
export function packNetwork(network: Network, version: number): Promise<unknown> {
  const logs = ["node.log*", "archive.log*", "pid", "LOG*"].map((name) => `--exclude=${name}`);
  const words = ["-czf", fileOf(version, "network.tar.gz"), "--owner=0", "--group=0", ...logs];
  return network.skipDays(0, () => execFileSync("tar", [...words, "-C", network.folder, "."]));
}

/** Starts that version's network under today's release, and opens today's page in Alice's browser as that version left it. */
export async function aliceReturns(browser: Browser, network: Network, version: number): Promise<Person> {
  execFileSync("tar", ["-xzf", fileOf(version, "network.tar.gz"), "-C", network.folder]);
  await network.start(4);
  const alice = await Person.follow(browser, `${network.urls[0]}/health`, {});
  const { key } = parseKeyFile(readFileSync(network.keyFile("alice"), "utf8"));
  const stored = readFileSync(fileOf(version, "storage.json"), "utf8");
  await restoreStorage(alice.page, stored.replace(/"http:[^"]*"/g, `"${network.urls.join(" ")}"`), key);
  await alice.page.goto(String(network.urls[0]));
  return alice;
}

/** Tests in which she does so, no earlier than at that time. */
export const returning = (version: number, earliestMillis: number) =>
  test.extend<{ network: Network; alice: Person }>({
    network: async ({ browser }, use) => {
      const network = new Network(Math.max(earliestMillis, Date.now() + 1_000));
      try {
        await use(network);
      } finally {
        for (const context of browser.contexts()) await context.close();
        await network.stop();
      }
    },
    alice: async ({ browser, network }, use) => use(await aliceReturns(browser, network, version)),
  });

const carriesAnAction = (body: Uint8Array) => "action" in TaggedRequest.read(new Reader(body)).request;

export const keepActionsBack = (page: Page) =>
  page.route(/v1\/batch/, (route) =>
    carriesAnAction(Uint8Array.from(route.request().postDataBuffer() ?? [])) ? route.abort() : route.continue(),
  );

/** Each has one store. */
const DATABASES = { "keyval-store": "keyval", "commons-shelf": "facts", "commons-files": "facts" };

export const storageOf = (page: Page) =>
  page.evaluate(async (databases) => {
    const result = <T>(asked: IDBRequest<T>) =>
      new Promise<T>((done) => asked.addEventListener("success", () => done(asked.result)));
    const all: Record<string, unknown[]> = { localStorage: Object.entries(localStorage).sort() };
    for (const [name, table] of Object.entries(databases)) {
      const store = (await result(indexedDB.open(name))).transaction(table).objectStore(table);
      const [keys, values] = await Promise.all([result(store.getAllKeys()), result(store.getAll())]);
      all[name] = keys.map((key, index) => [key, values[index]]);
    }
    return JSON.stringify(all, (_, value) => {
      if (value instanceof CryptoKey) return { type: value.algorithm.name === "X25519" ? "opening key" : "key" };
      if (value instanceof Uint8Array) return { type: "bytes", value: value.join() };
      if (value instanceof Map) return { type: "map", value: [...value] };
      return typeof value === "bigint" ? { type: "bigint", value: String(value) } : value;
    });
  }, DATABASES);

/** A stored key cannot be read, so it is made again from its seed. */
const restoreStorage = async (page: Page, json: string, own: SigningKey) =>
  page.evaluate(
    async ({ databases, json, jwk, pkcs8 }) => {
      const key = await crypto.subtle.importKey("jwk", jwk, "Ed25519", false, ["sign"]);
      const openingKey = await crypto.subtle.importKey("pkcs8", Uint8Array.from(pkcs8), "X25519", false, [
        "deriveBits",
      ]);
      const all = JSON.parse(json, (_, found) => {
        if (found?.type === "key") return key;
        if (found?.type === "opening key") return openingKey;
        if (found?.type === "bytes") return Uint8Array.from(found.value.split(","));
        if (found?.type === "map") return new Map(found.value);
        return found?.type === "bigint" ? BigInt(found.value) : found;
      });
      for (const [name, value] of all.localStorage) localStorage.setItem(name, value);
      for (const [name, table] of Object.entries(databases)) {
        const opening = indexedDB.open(name);
        opening.onupgradeneeded = () => {
          const store = opening.result.createObjectStore(table);
          for (const [place, value] of all[name]) store.put(value, place);
        };
        await new Promise((opened) => opening.addEventListener("success", opened));
      }
    },
    {
      databases: DATABASES,
      json,
      pkcs8: [...PKCS8_X25519_PREFIX, ...(await own.openingSecret())],
      jwk: {
        kty: "OKP",
        crv: "Ed25519",
        d: Buffer.from(own.revealSeed()).toString("base64url"),
        x: Buffer.from(own.publicKey).toString("base64url"),
      },
    },
  );
