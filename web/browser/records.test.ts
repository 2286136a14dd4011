/** Records in a closed space, between the page, the library and the command. */
import { expect } from "@playwright/test";
import { ABSENT, exportAccount, feed, movementsOf, queries, SpaceRecords, sorts } from "../src/index.ts";
import { test } from "./town.ts";

test("of two who book one slot one pays, and no operator reads what for", async ({ town }) => {
  const [ann, ben, hall] = [await town.enrol(), await town.enrol(), await town.enrol(0n)];
  const space = await ann.does({ kind: "createClosedSpace", name: "Rooms", showsPast: false });
  await ann.does({ kind: "invite", space, member: ben.account });
  await ben.does({ kind: "join", space });
  const followed = feed(ann.client, 0n, { spaces: [space], signal: AbortSignal.timeout(60_000) });
  expect((await followed.next()).value).toMatchObject({ action: { operation: { kind: "createClosedSpace" } } });
  await followed.return(undefined);
  const [anns, bens] = [await ann.phone(), await SpaceRecords.of(ben, space)];
  const book = (key: string) =>
    anns.submit(
      { "Its key": key, "Its value": "Eviction hearing", "With it, pay to": hall.number, "This much": "20" },
      "Review the record",
    );
  await anns.visitSpace(Number(space));
  await anns.unfold("Show the records");

  await book("hall/09");
  await expect(anns.dialog).toContainText("Put “hall/09”, and pay 20 credits?");
  const fee = { recipient: hall.account, amount: 20n };
  const first = await bens.write(
    [{ kind: "put", key: "hall/09", expected: ABSENT, value: new TextEncoder().encode("Choir") }],
    fee,
  );
  expect(movementsOf(first)).toEqual([{ payer: ben.account, ...fee }]);
  const { actions } = await exportAccount(ben.client, ben.account);
  expect(actions.map(({ position }) => position)).toContain(first.receipt.inclusion.position);
  await anns.confirm();
  await expect(anns.log).toContainText(/Refused.*meanwhile/);
  await anns.press("Close");
  await book("hall/10");
  await anns.confirm();
  await anns.saved();
  const list = anns.page.getByRole("list", { name: "Records" });
  await expect(list).toContainText(/hall.09 Choir.*who paid 20 credits.*hall.10 Eviction hearing/);
  await anns.look("records");
  await book("hall/10");
  await expect(anns.dialog).toContainText(/paid 20 credits.*for this record already/);
  await anns.page.keyboard.press("Escape");
  await expect.poll(async () => [(await ann.state())?.balance, (await hall.state())?.balance]).toEqual([980n, 40n]);

  await town.network.settle();
  const { value: sealed } = await town.network.client().read(queries.entry(sorts.records, space, "hall/10"));
  const value = sealed?.value as Uint8Array;
  expect(Buffer.from(value).includes("Eviction")).toBe(false);
  const turn = (await ben.client.read(queries.space(space))).value?.secrecy?.turn;
  await ben.does({
    kind: "writeRecords",
    space,
    writes: [{ kind: "put", key: "hall/11", expected: ABSENT, value }],
    turn,
  });
  const command = (...words: string[]) => town.network.commons("record", ...words, "--as", ben.keyName);
  expect(await command("list", String(space), "hall/1")).toMatch(
    /hall.10 = Eviction hearing\n.*hall.11 .garbled.\nThat is all 2/,
  );
  await command("put", String(space), "hall/12", "Quiz");

  await list.getByRole("listitem").filter({ hasText: "hall/10" }).getByRole("button").click();
  await anns.confirm();
  await anns.saved();
  await expect(list).toContainText("hall/12 Quiz");
  await expect(list).not.toContainText("hall/10");
});
