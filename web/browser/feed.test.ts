/** The library's feed of accounts and spaces, behind a node that leaves entries out. */
import { expect } from "@playwright/test";
import { type Bylaws, Client, drawRoll, feed, salted } from "../src/index.ts";
import { test } from "./network.ts";
import { Relay } from "./relay.ts";

test.use({ isPrivate: false });

test("a node cannot leave a payment out of an account's feed", async ({ network }) => {
  const alice = network.member("alice");
  const toBob: bigint[] = [];
  for (const [index, recipient] of [1n, 2n, 1n, 2n, 1n].entries()) {
    const { receipt } = await alice.act({ kind: "transfer", recipient, amount: BigInt(index + 1) });
    if (recipient === 1n) toBob.push(receipt.inclusion.position);
  }
  await network.settle();
  const liar = await Relay.before(network.urls[0]);
  liar.conduct = { omits: toBob.slice(1, 2) };
  const client = new Client({ network: network.id, nodes: [liar.url] });
  const complaints: string[] = [];
  const onSetback = ({ message }: Error) => {
    complaints.push(message);
    liar.conduct = { omits: [(toBob[2] as bigint) - 1n] };
  };

  const brought: bigint[] = [];
  for await (const { receipt } of feed(client, 0n, { accounts: [1n], onSetback })) {
    brought.push(receipt.inclusion.position);
    if (brought.at(-1) === toBob.at(-1)) break;
  }

  expect(brought).toEqual(toBob);
  expect(complaints[0]).toContain("leaves out");
});

for (const [index, what] of [
  [1, "the first post"],
  [2, "a later post"],
  [3, "the last erasure"],
] as const) {
  test(`nor ${what} out of a space's feed`, async ({ network }) => {
    const [alice, carol] = [network.member("alice"), network.member("carol")];
    const post = () => carol.act({ kind: "post", space: 0n, body: salted(new TextEncoder().encode("Hello")) });
    const pay = () => alice.act({ kind: "transfer", recipient: 1n, amount: 1n });
    const erase = () => carol.act({ kind: "erase", post: 0n, proof: undefined });
    const positions: bigint[] = [];
    for (const step of [pay, post, post, erase, pay]) positions.push((await step()).receipt.inclusion.position);
    await network.settle();
    const liar = await Relay.before(network.urls[0]);
    liar.conduct = { omits: positions.slice(index, index + 1) };
    const complaints: string[] = [];
    const onSetback = ({ message }: Error) => complaints.push(message);
    const client = new Client({ network: network.id, nodes: [liar.url, String(network.urls[1])] });

    const brought: bigint[] = [];
    for await (const { receipt } of feed(client, 0n, { accounts: [1n], spaces: [0n], onSetback })) {
      if (brought.push(receipt.inclusion.position) === positions.length || brought.at(-1) === positions.at(-1)) break;
    }

    expect(brought).toEqual(positions);
    expect(complaints[0]).toContain("leaves out");
  });
}

test("a space's feed has the poll that an amendment of bylaws opens, and no node can leave it out", async ({
  network,
}) => {
  const [alice, bob, carol] = [network.member("alice"), network.member("bob"), network.member("carol")];
  await network.commons("access", "officers", "alice", "bob", "--quorum", "2", "--as", "carol");
  await network.settle();
  const roll = await drawRoll(alice, 0n, [alice.account, bob.account]);
  const approve = async (bylaws?: Bylaws) => {
    await alice.act({ kind: "adoptBylaws", treasury: carol.account, bylaws });
    return (await bob.act({ kind: "adoptBylaws", treasury: carol.account, bylaws })).receipt.inclusion.position;
  };
  const adopted = await approve({ space: 0n, roll, quorum: 2n, seconds: 600n });
  const opened = await approve();
  const posted = await bob.act({ kind: "post", space: 0n, body: salted(new TextEncoder().encode("Hello")) });
  await network.settle();
  const liar = await Relay.before(network.urls[0]);
  liar.conduct = { omits: [opened] };
  const complaints: string[] = [];
  const onSetback = ({ message }: Error) => complaints.push(message);
  const client = new Client({ network: network.id, nodes: [liar.url, String(network.urls[1])] });

  const brought: bigint[] = [];
  for await (const { receipt } of feed(client, adopted, { spaces: [0n], onSetback })) {
    if (brought.push(receipt.inclusion.position) && brought.at(-1) === posted.receipt.inclusion.position) break;
  }

  expect(brought).toEqual([opened, posted.receipt.inclusion.position]);
  expect(complaints[0]).toContain("leaves out");
});
