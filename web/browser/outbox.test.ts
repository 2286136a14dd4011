/** The library's outbox in a folder, as a program would use it. */
import { writeFileSync } from "node:fs";
import { expect } from "@playwright/test";
import { FolderStore } from "../src/folder-store.ts";
import { AlreadyPaid, AlreadyWaiting, Member, Outbox, type OutboxOptions } from "../src/index.ts";
import { test } from "./town.ts";

test("a program that is stopped, or started twice at once, pays once", async ({ town }, info) => {
  const ann = await town.enrol();
  const start = (options?: OutboxOptions) =>
    new Outbox(new Member(ann.client, ann.account, ann.key), new FolderStore(info.outputPath("outbox")), options);
  const pay = (amount: bigint) => ({ kind: "transfer", recipient: 1n, amount }) as const;

  const stop = new AbortController();
  await expect(start({ signal: stop.signal, onChange: () => stop.abort() }).act(pay(10n))).rejects.toThrow("abort");
  for (const name of ["._copy.action", "newest/.DS_Store"]) writeFileSync(info.outputPath("outbox", name), "\0\u0005");
  const restarted = start();
  await expect(restarted.act(pay(10n))).rejects.toThrow(AlreadyWaiting);
  expect(await restarted.resume()).toMatchObject([{ fate: { kind: "receipted" } }]);
  await expect(start().act(pay(10n))).rejects.toThrow(AlreadyPaid);
  expect((await ann.state())?.balance).toBe(990n);

  await start().act(pay(10n), await start().lastPaid(pay(10n)));
  const rivals = await Promise.allSettled([1, 2, 3, 4].map(() => start().act(pay(100n))));
  expect(rivals.filter(({ status }) => status === "fulfilled")).toHaveLength(1);
  expect((await ann.state())?.balance).toBe(880n);
  expect(start().stored()).toEqual([]);
});

test("the library and the command seal a payment to a landlord whose rent was forgiven and has ended", async ({
  town,
}, info) => {
  const [ann, landlord] = [await town.enrol(), await town.enrol()];
  await ann.rentsFrom(landlord, "Rent", 50n);
  await town.network.commons(
    "claim",
    "forgive",
    ann.number,
    "Rent",
    "--month",
    new Date().toLocaleDateString("sv").slice(0, 7),
    "--as",
    landlord.keyName,
  );
  await ann.votes({ kind: "cancel", name: "Rent" });
  const outbox = new Outbox(ann, new FolderStore(info.outputPath("outbox")));
  const pay = (reference: string) =>
    outbox.act({ kind: "transfer", recipient: landlord.account, amount: 7n, reference });
  expect((await pay("Eggs")).action.operation.kind).toBe("sealedTransfer");
  expect((await ann.state())?.balance).toBe(993n);
  expect((await pay("rent")).action.operation.kind).toBe("transfer");
  await town.network.settle();
  const said = await town.network.commons("pay", landlord.number, "3", "--reference", "Milk", "--as", ann.keyName);
  expect(said).toContain("done");
});
