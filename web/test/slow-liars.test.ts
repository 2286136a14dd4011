/** Liars whose answers are true, but cost the device dearly. */
import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer, type RequestListener } from "node:http";
import type { AddressInfo } from "node:net";
import { after, test } from "node:test";
import { Frame } from "../src/frames.ts";
import { Client, findSpaces, queries, toHex } from "../src/index.ts";
import { NodeLink } from "../src/node.ts";
import { concat } from "../src/wire.ts";
import { editOf, Federation, rosterOf, upTo } from "./federation.ts";

const coops = new Federation(rosterOf(0n, upTo(4)));
const ONCE = { patienceMillis: 0 };

async function clientOf(listener: RequestListener): Promise<Client> {
  const server = createServer(listener).listen(0, "127.0.0.1").unref();
  after(() => server.closeAllConnections());
  await once(server, "listening");
  const nodes = [`127.0.0.1:${(server.address() as AddressInfo).port}`];
  return new Client({ network: toHex(coops.network), nodes, leastPatienceMillis: 20_000 });
}

test("a change of roster that comes twice is a forgery", async () => {
  const changing = new Federation(rosterOf(0n, upTo(4)));
  const edit = editOf(rosterOf(0n, upTo(4)), changing.handOver(rosterOf(1n, upTo(5))));
  const answer = (copies: number) =>
    concat(
      Frame.encode({ kind: "genesis", genesis: changing.genesis }),
      ...upTo(copies).map(() => Frame.encode({ kind: "nextEpoch", edit })),
      Frame.encode({ kind: "at", anchor: changing.certify(changing.header()) }),
      Frame.encode({ kind: "reply", tag: 0n, reply: { kind: "value", proof: changing.proof([["accounts", 0]]) } }),
    );
  const read = async (copies: number) =>
    (await clientOf((_, response) => response.end(answer(copies)))).readNewest([queries.account(0n)], ONCE);

  await read(1);
  await assert.rejects(read(2), /out of turn/);
});

test("JSON of megabytes is not parsed", async () => {
  const client = await clientOf((_, response) => response.end(`{"spaces": [], "more": [${"{},".repeat(1 << 20)}{}]}`));
  await assert.rejects(findSpaces(client, "any", ONCE), /no end/);
});

test("all of one node's open answers share one room", async () => {
  const piece = Buffer.alloc(24 << 20);
  const client = await clientOf((_, response) => response.write(piece));
  const link = new NodeLink(client.nodes.current.address, client.verifier);
  const hangUp = new AbortController();
  const attempt = {
    signal: AbortSignal.any([hangUp.signal, AbortSignal.timeout(30_000)]),
    isRepeat: false,
    onTaken() {},
  };

  const asked = upTo(3).map(() => link.replies([{ kind: "entryAt", position: 1n }], attempt));

  await assert.rejects(Promise.race(asked), /no end/);
  hangUp.abort();
});
