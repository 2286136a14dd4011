/** Members vote, and replace a treasury's officers. */
import { readFileSync } from "node:fs";
import { expect } from "@playwright/test";
import { drawRoll } from "../src/index.ts";
import type { Person } from "./person.ts";
import { test } from "./town.ts";

async function agree(person: Person): Promise<void> {
  await person.confirm();
  await person.saved();
}

test("a poll is opened, voted on once, and its tally checked", async ({ town }) => {
  const [ann, ben, late] = [await town.enrol(), await town.enrol(), await town.enrol()];
  const space = await ann.does({ kind: "createSpace", name: "Assembly", open: true });
  await ben.does({ kind: "join", space });
  const anns = await ann.phone();
  await anns.visitSpace(Number(space));
  await anns.unfold("Open a poll");
  await anns.submit({ "The question": "A <b>new</b> roof?", "Ballots needed": "2" }, "Review the poll");
  await agree(anns);
  await anns.page.getByRole("radio", { name: "No" }).check();
  await anns.look("ballot");
  await anns.press("Vote");
  await expect(anns.dialog).toContainText("Ballots are not secret");
  await agree(anns);
  await expect(anns.card("Polls")).toContainText("You have voted for “No”");
  await expect(anns.page.getByRole("radio")).toHaveCount(0);

  await late.does({ kind: "join", space });
  const ballot = { kind: "castBallot", space, poll: 1n, roll: 0n, choices: [1n] } as const;
  expect((await late.act(ballot)).receipt.inclusion.outcome.verdict).toBe("not on roll");
  const lates = await late.phone();
  await lates.visitSpace(Number(space));
  await expect(lates.card("Polls")).toContainText("You are not on this poll's roll");
  await expect(lates.page.getByRole("radio")).toHaveCount(0);
  await ben.does(ballot);
  await expect(anns.card("Polls")).toContainText("2 ballots from 2 voters");
  await anns.unfold("Who has voted");
  await expect(anns.page.getByRole("list", { name: "Ballots" })).toContainText(`${ben.number} “No”`);

  const proof = await anns.download("Save the tally's proof");
  await expect(await anns.check(proof)).toContainText(/Valid: a tally.*<b>new<.*No 2.*not final/);
  expect(await town.network.commons("verify", proof, "--network", town.network.id)).toContain("2. No: 2");
  const buffer = Buffer.from(readFileSync(proof).toString("latin1").replace("roof", "door"), "latin1");
  await expect(await anns.check({ name: "forged", mimeType: "text/plain", buffer })).toContainText("not a valid");
});

test("officers adopt bylaws, and the members elect others", async ({ town }) => {
  const [treasury, ann, ben, cleo] = [await town.enrol(), await town.enrol(), await town.enrol(), await town.enrol()];
  await treasury.names([ann, ben], 0n);
  const space = await ann.does({ kind: "createSpace", name: "Members", open: true });
  const roll = await drawRoll(
    ann,
    space,
    [treasury, ann, ben, cleo].map(({ account }) => account),
  );
  await ben.act({ kind: "adoptBylaws", treasury: treasury.account, bylaws: { space, roll, quorum: 2n, seconds: 15n } });
  const anns = await ann.phone();
  await anns.open("Keys");
  await anns.submit({ "Of which account": treasury.number }, "Show it");
  await anns.press("Agree");
  await expect(anns.dialog).toContainText("2 voters of these 3");
  await agree(anns);

  await anns.visitSpace(Number(space));
  await anns.unfold("Call an election");
  await anns.submit(
    { "The new officers": `${ann.number}, ${cleo.number}`, "How many of them decide": "2" },
    "Review the slate",
  );
  await agree(anns);
  await Promise.all(
    [ann, cleo].map((voter) => voter.does({ kind: "castBallot", space, poll: 1n, roll, choices: [0n] })),
  );
  await expect(anns.card("Polls")).toContainText("The slate has won", { timeout: 60_000 });
  await anns.look("won");
  await anns.press("Seat them");
  await agree(anns);
  await expect
    .poll(async () => (await treasury.state())?.board.trustees.map(({ account }) => account))
    .toEqual([ann.account, cleo.account]);
  await expect(anns.page.getByRole("button", { name: "Seat them" })).toBeHidden();
  await anns.open("Keys");
  await expect(anns.page.getByText("An election has been called.")).toBeVisible();
});
