/** The page's service worker, with a stand-in for the browser. */
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { runInNewContext } from "node:vm";
import { accountName } from "../src/names.ts";
import { HIGHEST_ACCOUNT, PLACES } from "../src/numbering.ts";

function shownFor(push: { topic: string; account: string }): string[] {
  const shown: string[] = [];
  const event = { data: { json: () => push }, waitUntil() {} };
  runInNewContext(readFileSync(new URL("../page/worker.js", import.meta.url), "utf8"), {
    URL,
    location: { href: "https://coop.test/" },
    registration: { showNotification: (_: string, { body }: { body: string }) => shown.push(body) },
    addEventListener: (kind: string, listener: (given: unknown) => void) => kind === "push" && listener(event),
  });
  return shown;
}

test("a push is shown for an account of any series", () => {
  for (const account of [0n, 1042n, 22_000n * PLACES + 9n, HIGHEST_ACCOUNT].map(accountName)) {
    assert.match(String(shownFor({ topic: "access", account })), new RegExp(`^Account ${account}\\.`));
  }
});

test("a push cannot put other words in the place of the account", () => {
  assert.deepEqual(shownFor({ topic: "access", account: "1-95. Call 555-01" }), []);
});
