import { readFileSync } from "node:fs";
import { expect } from "@playwright/test";
import { FolderStore } from "../src/folder-store.ts";
import {
  AlreadyPaid,
  Client,
  changeClaim,
  type Due,
  Dues,
  LooksLikeRent,
  Member,
  monthOf,
  Outbox,
  type Paid,
  parseKeyFile,
  paymentOfDue,
  provePossession,
  SigningKey,
  statement,
} from "../src/index.ts";
import { test } from "./network.ts";
import { expectUsable, Person, PHONE } from "./person.ts";

test.use({ isPrivate: true });

test("a reference is sealed, proved, passed on and erased, between the page and the command", async ({
  browser,
  network,
}, info) => {
  const alice = await Person.arrive(browser, network, { key: "alice", ...PHONE });
  await alice.submit({ "To account": "1-95", Credits: "5", Reference: "Clinic" }, "Review");
  await expect(alice.dialog).toContainText("Only you and they can read that");
  await alice.press("Pay now");
  await expect(alice.log).toContainText("Saved: Pay 5 credits to 1-95 for “Clinic”");
  expect(await network.commons("statement", "bob")).toContain(",Clinic,");
  const seenBy = async (client: Client, account = 1n) =>
    (await statement(client, account)).rows.map(({ line }) => line.reference);
  expect(await seenBy(network.client())).toEqual([expect.stringMatching(/^sealed:/)]);

  await network.commons("pay", "bob", "7", "--reference", "Two loaves", "--as", "alice");
  await expect(alice.statement.first()).toContainText("Two loaves");
  await alice.submit({ "To account": "1-95", Credits: "7", Reference: "two LOAVES" }, "Review");
  await expect(alice.dialog).toContainText("You have paid the very same already");
  await alice.press("Cancel");
  await expectUsable(alice.page);

  expect(await network.commons("verify", await alice.download("Download receipt 2"))).toContain('for "Two loaves"');
  await alice.unfold("Any period, and files");
  await alice.press("Show this period");
  const [csv, proof] = [await alice.download("Save as CSV"), await alice.download("Save its proof")];
  await network.commons("verify", csv, "--proof", proof);
  await alice.press("Back to the newest");

  await alice.open("Keys");
  await alice.press("Download a spare key");
  await alice.press("Make it");
  const spare = parseKeyFile(readFileSync(await alice.saveKeyFile(), "utf8"));
  const onTheSpare = new Client({ network: network.id, nodes: network.urls }).readAs(0n, spare.key);
  await expect.poll(() => seenBy(onTheSpare, 0n)).toContain("Clinic");
  await alice.page.goto(String(network.urls[0]));

  const phone = SigningKey.generate();
  await network.member("bob").act({ kind: "recover", account: 1n, newKey: await provePossession(phone, 1n) });
  await network.settle();
  const { client } = new Member(new Client({ network: network.id, nodes: network.urls }), 1n, phone);
  expect(await seenBy(client)).not.toContain("Clinic");
  await alice.statement.last().getByText("Sealed", { exact: true }).click();
  await alice.press("Share again");
  await alice.press("Share them");
  await expect.poll(() => seenBy(client)).toEqual(["", "Two loaves", "Clinic"]);

  await network.commons("outcome", "1", "--receipt", info.outputPath("kept.receipt"));
  await alice.press("Erase");
  await alice.press("Erase it");
  await expect(alice.statement.last()).toContainText("has been erased");
  await expect.poll(() => seenBy(client)).not.toContain("Clinic");

  await alice.page.getByLabel("Do not seal it").check();
  await alice.submit({ "To account": "1-95", Credits: "2", Reference: "Order 9" }, "Review");
  await expect(alice.dialog).toContainText("Operators can read that");
  await alice.press("Pay now");
  await expect.poll(() => seenBy(network.client())).toContain("Order 9");

  await alice.check(info.outputPath("kept.receipt"));
  await expect(alice.card("Check a receipt")).toContainText("for “Clinic”");
});

test("a sealed reference gets past none of the checks against paying twice", async ({ browser, network }, info) => {
  const [bob, carol] = [network.member("bob"), network.member("carol")];
  for (const deed of ["bill", "forgive"] as const)
    await carol.act(changeClaim(2n, deed, { party: 0n, name: "No. 8", amount: 9n }));
  await bob.act(changeClaim(1n, "bill", { party: 0n, name: "No. 9", amount: 9n }));
  await network.settle();
  const alice = await Person.arrive(browser, network, { key: "alice" });
  const pay = async (to: string, reference: string, said: string) => {
    await alice.submit({ "To account": to, Credits: "9", Reference: reference }, "Review");
    await alice.press("Pay now");
    await expect(alice.log).toContainText(said);
    await alice.press("Close");
  };
  await pay("2-92", "No. 8", "It has been paid already");
  await pay("1-95", "Garage", "Saved: Pay 9 credits to 1-95");

  await alice.unfold("Set up a monthly payment");
  await alice.submit({ "What it is": "garage", "Who collects it": "1-95", "Each month": "40" }, "Review it");
  await expect(alice.dialog).toContainText("9 credits was paid to them under that name");
  await alice.press("Allow it");
  await alice.saved();
  await network.commons("mandate", "monthly", "Shed", "bob", "40", "--as", "alice");
  await network.settle();

  const outbox = new Outbox(network.member("alice"), new FolderStore(info.outputPath("outbox")));
  const byHand = { kind: "transfer", recipient: 1n, amount: 40n } as const;
  await expect(outbox.act({ ...byHand, reference: "For the shed" })).rejects.toThrow(LooksLikeRent);
  const { action } = await outbox.act({ ...byHand, reference: "shed" });
  expect(action.operation).toMatchObject({ debt: { kind: "month", name: "Shed", month: monthOf(BigInt(Date.now())) } });
  await expect(outbox.act({ ...byHand, reference: "shed" })).rejects.toThrow(AlreadyPaid);
  await expect(alice.balance).toHaveText("951 credits");
});

test("a library offers the rest of a month, though its rent was set up anew, and pays an equal part only on purpose", async ({
  network,
}, info) => {
  const month = monthOf(BigInt(Date.now()));
  const next = new Date(Date.UTC(1970, Number(month) + 1)).toISOString().slice(0, 7);
  for (const command of [
    "mandate monthly Loft bob 100",
    "pay bob 30 --reference Loft",
    "mandate cancel Loft",
    `mandate monthly Loft bob 120 --from ${next}`,
  ])
    await network.commons(...command.split(" "), "--as", "carol");
  await network.settle();

  const carol = network.member("carol");
  const outbox = new Outbox(carol, new FolderStore(info.outputPath("outbox")));
  await expect(outbox.act({ kind: "transfer", recipient: 1n, amount: 70n, reference: "Rest" })).rejects.toMatchObject({
    offers: [
      { month, left: 70n },
      { month: month + 1n, left: 120n, isAhead: true },
    ],
  });
  const owed = () => new Dues(carol.client, carol.account).owedBy();
  const payHalf = async (after?: Paid) => outbox.act(paymentOfDue((await owed())[0] as Due, 35n), after);
  await payHalf();
  const repeat = await payHalf().catch((error) => error);
  expect(repeat).toBeInstanceOf(AlreadyPaid);
  await payHalf(repeat.earlier);
  expect(await owed()).toEqual([]);
});
