/** After a rescue that gave blocks up, the page reads and pays, and says which receipts no longer hold. */
import { cpSync, readdirSync, rmSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { expect } from "@playwright/test";
import { FolderStore } from "../src/folder-store.ts";
import {
  accountName,
  debtOfLink,
  type LinkOf,
  type Operation,
  Outbox,
  PaymentRun,
  parseLink,
  payRun,
  queries,
} from "../src/index.ts";
import { type Network, test } from "./network.ts";
import { Person, PHONE } from "./person.ts";

test.use({ isPrivate: true });

const NODES = [0, 1, 2, 3];
const dataOf = ({ folder }: Network, node: number) => join(folder, `node${node}`, "data");

async function rescueFrom(backup: string, network: Network): Promise<void> {
  for (const node of NODES) rmSync(dataOf(network, node), { recursive: true });
  for (const node of [0, 1]) cpSync(backup, join(dataOf(network, node), "ledger"), { recursive: true });
  const step = (name: string, nodes: number[], ...more: string[]) =>
    Promise.all(
      nodes.map((node) =>
        network.commons(
          "rescue",
          name,
          join(network.folder, `node${node}`, "node.conf"),
          join(network.folder, "rescue"),
          ...more,
        ),
      ),
    );
  await step("offer", NODES);
  const plan = ["--plan", String(/[0-9a-f]{64}/.exec(String(await step("plan", [0]))))];
  await step("endorse", NODES, ...plan, "--epoch", "0");
  for (const name of ["lock", "sign", "finish"]) await step(name, NODES, ...plan);
}

test("an open page and a closed one both say which payments a rescue has undone, and pay again", async ({
  browser,
  network,
}) => {
  test.slow();
  const [alice, bob] = [
    await Person.arrive(browser, network, { key: "alice", ...PHONE }),
    await Person.arrive(browser, network, { key: "bob" }),
  ];
  await alice.pay("1-95", 5);
  const kept = await alice.download(/Download receipt/);
  await alice.saved();
  await network.settle();
  const backup = join(network.folder, "backup");
  await network.skipDays(0, () => cpSync(join(dataOf(network, 0), "ledger"), backup, { recursive: true }));

  const carol = network.member("carol");
  await carol.act({ kind: "transfer", recipient: 3n, amount: 77n });
  await Promise.all(Array.from({ length: 20 }, () => carol.act({ kind: "transfer", recipient: 3n, amount: 1n })));
  // Her page has shown these, and then more lines than it keeps at hand.
  const carols = await Person.arrive(browser, network, { key: "carol" });
  await expect(carols.statement.first()).toContainText("−1");
  const rows = Array.from({ length: 600 }, (_, row) => ({ recipient: 3n, amount: row < 599 ? 1n : 2n }));
  await payRun(carol, new PaymentRun("Many", rows));
  await carols.page.reload();
  await expect(carols.statement.first()).toContainText("−2");
  await carols.page.goto("about:blank");
  await alice.pay("1-95", 700);
  await expect(alice.log).toContainText("Saved");
  const lost = await alice.download(/Download receipt/, "last");
  await expect(alice.statement).toHaveCount(2);
  await bob.page.reload();
  await expect(bob.statement).toHaveCount(2);
  await bob.page.goto("about:blank");

  await network.skipDays(1, () => rescueFrom(backup, network));

  await alice.open("Account");
  await expect(alice.balance).toHaveText("995 credits");
  await expect(alice.log).toContainText(/Not done: Pay 700 credits.*A rescue of the network gave up its receipt/);
  await expect(alice.log).not.toContainText("Pay 5 credits");
  await expect(alice.card("Undone by a rescue").getByRole("listitem")).toHaveText([/To 1-95.*700 credits/]);
  await expect(alice.statement).toHaveText([/−5/]);
  await expect(alice.page.getByText("You have been paid")).toBeHidden();
  await alice.look("rescued");
  await bob.page.goto(String(network.urls[0]));
  await expect(bob.card("Undone by a rescue").getByRole("listitem")).toHaveText([/From 0-98.*700 credits/]);
  await expect(bob.balance).toHaveText("1,005 credits");
  await expect(await bob.check(lost)).toContainText("rescue");
  await expect(bob.page.getByTestId("finding")).not.toContainText("Valid");
  await expect(await bob.check(kept)).toContainText("Valid");

  await carols.page.goto(String(network.urls[0]));
  await expect(carols.card("Undone by a rescue").getByRole("listitem").last()).toContainText("77 credits");
  await carols.page.goto("about:blank");

  await alice.returnAfter(network.aheadMillis);
  await expect(alice.log).toContainText("Not done: Pay 700 credits");
  await alice.press("Close");
  await alice.press("I have dealt with them");
  await alice.confirm();
  await alice.pay("1-95", 700);
  await alice.saved();
  await alice.page.reload();
  await expect(alice.statement).toHaveText([/−700/, /−5/]);
  await expect(alice.balance).toHaveText("295 credits");
  await expect(alice.page.getByText("rescue")).toBeHidden();
});

test("what was signed or linked before a rescue names nothing that was made after it", async ({ network }) => {
  test.slow();
  const backup = join(network.folder, "backup");
  await network.settle();
  await network.skipDays(0, () => cpSync(join(dataOf(network, 0), "ledger"), backup, { recursive: true }));
  const inAMonth = new Date(Date.now() + 30 * 86_400_000).toISOString().slice(0, 16);
  const store = new FolderStore(join(network.folder, "outbox"));
  const make = async (name: string) => {
    await network.commons("key", "new", name);
    await network.commons("enrol", name, "--as", "steward");
    await network.commons("space", "post", "0", `Welcome, ${name}`, "--as", "bob");
    await network.commons("poll", "open", "0", `${name}?`, "--quorum", "1", "--until", inAMonth, "--as", "bob");
    return network.member(name).account;
  };
  const newcomer = await make("dana");
  const lost: Operation[] = [
    { kind: "transfer", recipient: newcomer, amount: 200n, reference: undefined },
    { kind: "erase", post: 0n, proof: undefined },
    { kind: "castBallot", space: 0n, poll: 1n, roll: 0n, choices: [0n] },
    { kind: "transfer", recipient: 2n, amount: 7n, reference: undefined },
  ];
  // The lost actions get numbers far above those that the command will use after the rescue.
  const earlier = network.member("bob");
  await earlier.client.submit(await earlier.signAs(100n, { kind: "transfer", recipient: 2n, amount: 1n }));
  const before = new Outbox(earlier, store);
  for (const operation of lost) await before.act(operation);
  const toDana = await earlier.sign({ kind: "transfer", recipient: newcomer, amount: 9n, reference: undefined });
  const linkTo = async (name: string) =>
    (await network.commons("link", "request", name)).split("\n").find((line) => line.includes("#go/")) ?? "";
  const lostLink = await linkTo("dana");

  await network.skipDays(0, () => rescueFrom(backup, network));

  const erin = await make("erin");
  const bob = network.member("bob");
  await bob.client.readAs(bob.account, bob.key).read(queries.governance());
  const errands = await new Outbox(bob, store).resumeGivenUp();

  expect(errands.map(({ fate }) => fate.kind)).toEqual(["expired", "expired", "expired", "expired"]);
  // Whoever has their bytes can send them all the same.
  for (const action of [toDana, ...errands.map((errand) => errand.action)]) {
    await expect(bob.client.submit(action)).rejects.toMatchObject({ how: "expired" });
  }
  await expect(network.commons("link", "pay", lostLink, "3", "--as", "alice")).rejects.toThrow(/no account/);
  bob.reserve(toDana);
  expect((await bob.act(toDana.operation)).receipt.inclusion.outcome.verdict).toBe("no such account");
  expect(await network.commons("balance", "erin")).toContain("has 0 credits");
  expect(await network.commons("space", "read", "0")).toContain("Welcome, erin");

  await bob.act({ kind: "transfer", recipient: erin, amount: 9n, reference: undefined });
  await network.commons("link", "pay", await linkTo("erin"), "1", "--as", "alice");
  expect(await network.commons("balance", "erin")).toContain("has 10 credits");

  // Every trace of the first rescue is lost too.
  await network.skipDays(0, () => {
    const traces = readdirSync(network.folder, { recursive: true, encoding: "utf8" }).filter((name) =>
      name.endsWith(".signed"),
    );
    for (const trace of [...traces, "rescue"]) rmSync(join(network.folder, trace), { recursive: true });
    return rescueFrom(backup, network);
  });

  const fred = await make("fred");
  const sheet = join(network.folder, "wages.csv");
  for (const lostAccount of [newcomer, erin]) {
    writeFileSync(sheet, `account,amount\n${accountName(lostAccount)},5\n`);
    await expect(network.commons("pay", sheet, "--run", `To ${lostAccount}`, "--as", "alice")).rejects.toThrow(
      /no (such )?account/,
    );
  }
  expect(await network.commons("balance", "fred")).toContain("has 0 credits");
  writeFileSync(sheet, `account,amount\n${accountName(fred)},5\n`);
  await network.commons("pay", sheet, "--run", "To fred", "--as", "alice");
  expect(await network.commons("statement", "fred")).toContain("To fred");
  const { client, key } = network.member("fred");
  const cards = await client.readAs(fred, key).readNewest([newcomer, erin, fred].map(queries.card));
  expect(cards.map(({ value }) => value?.key)).toEqual([undefined, undefined, key.publicKey]);

  const billed = await network.commons("claim", "invoice", "fred", "Eggs", "3", "--as", "alice");
  const invoice = billed.split("\n").find((line) => line.includes("#go/")) ?? "";
  expect(debtOfLink(parseLink(invoice) as LinkOf<"pay">)).toMatchObject({ kind: "invoice", debtor: fred });
  expect(await network.commons("link", "show", invoice)).toContain("of which 3 credits is left");
  await network.commons("link", "pay", invoice, "3", "--as", "fred");
  expect(await network.commons("balance", "fred")).toContain("has 2 credits");
});
