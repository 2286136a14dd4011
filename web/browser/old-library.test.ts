/** Earlier versions' own libraries, against a network of the newest version. */
import { execFileSync } from "node:child_process";
import { readFileSync, symlinkSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { fileURLToPath } from "node:url";
import { expect } from "@playwright/test";
import { NEWEST_VERSION } from "../src/blocks.ts";
import { test } from "./network.ts";

const here = (path: string) => fileURLToPath(new URL(path, import.meta.url));

const PROGRAM = `
import { Client, Member, parseKeyFile, queries, salted, statement } from "./src/index.ts";
const [network, node, keyFile] = process.argv.slice(2);
const client = new Client({ network, nodes: [node] });
const { key, account } = parseKeyFile(keyFile);
const alice = new Member(client, account, key);
const paid = await alice.act({ kind: "transfer", recipient: 1n, amount: 25n });
const posted = await alice.act({ kind: "post", space: 0n, body: salted(Uint8Array.of(33)) });
console.log([
  client.verifier.unknownVersion,
  paid.receipt.inclusion.outcome.verdict,
  posted.receipt.inclusion.outcome.verdict,
  (await client.read(queries.account(account))).value.balance,
  (await statement(client, account)).rows.length,
].join());
`;

for (const version of [3, 4])
  test(`a program on version ${version}'s library pays, posts, and verifies its receipts and its statement`, async ({
    network,
  }) => {
    const { folder } = network;
    execFileSync("tar", ["-xzf", here(`../../migrate/fixtures/typescript-library-${version}.tar.gz`), "-C", folder]);
    symlinkSync(here("../node_modules"), join(folder, "node_modules"));
    writeFileSync(join(folder, "package.json"), JSON.stringify({ type: "module" }));
    writeFileSync(join(folder, "program.js"), PROGRAM);
    const terms = [network.id, String(network.urls[0]), readFileSync(network.keyFile("alice"), "utf8")];

    const said = execFileSync(process.execPath, ["--import", "tsx", "program.js", ...terms], {
      cwd: folder,
      encoding: "utf8",
    });

    expect(said.trim()).toBe(`${NEWEST_VERSION},done,done,975,2`);
  });
