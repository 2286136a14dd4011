/** Members vote, and replace a treasury's officers. */
import { readFileSync } from "node:fs";
import { expect } from "@playwright/test";
import { drawRoll, forecast, NO_BOARD, queries, sorts } from "../src/index.ts";
import type { Person } from "./person.ts";
import { test } from "./town.ts";

async function agree(person: Person): Promise<void> {
  await person.confirm();
  await person.saved();
}

test("a poll is opened once, voted on, and its tally checked", async ({ town }) => {
  const [ann, ben, late] = [await town.enrol(), await town.enrol(), await town.enrol()];
  const space = await ann.does({ kind: "createSpace", name: "Assembly", open: true });
  await ben.does({ kind: "join", space });
  const anns = await ann.phone();
  await anns.visitSpace(Number(space));
  await anns.unfold("Open a poll");
  await anns.submit({ "The question": "A <b>new</b> roof?", "Ballots needed": "2" }, "Review the poll");
  await agree(anns);
  await anns.submit({ "The question": "A <b>new</b> roof?", "Ballots needed": "2" }, "Review the poll");
  await expect(anns.card("Polls")).toContainText("You have opened that already, as poll 1");

  await anns.page.getByRole("radio", { name: "Yes" }).check();
  await anns.press("Vote");
  await expect(anns.dialog).toContainText("You can change it until the poll closes");
  await agree(anns);
  await anns.unfold("Change my vote");
  await anns.page.getByRole("radio", { name: "No" }).check();
  await anns.look("ballot");
  await anns.press("Vote");
  await expect(anns.dialog).toContainText(/Ballots are not secret.*It replaces your vote for “Yes”/);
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
  await expect(await anns.check(proof)).toContainText(/Valid: a tally.*<b>new<.*Yes 0.*No 2.*not final/);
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
  await anns.open("Keys");
  await expect(anns.page.getByText("An election has been called.")).toBeVisible();
  await anns.visitSpace(Number(space));
  await expect(anns.card("Polls")).toContainText("The slate has won", { timeout: 60_000 });
  await anns.look("won");
  await anns.press("Seat them");
  await agree(anns);
  await expect
    .poll(async () => (await treasury.state())?.board.trustees.map(({ account }) => account))
    .toEqual([ann.account, cleo.account]);
  await expect(anns.page.getByRole("button", { name: "Seat them" })).toBeHidden();
  await expect(anns.card("Polls")).toContainText("They have been seated.");
  await anns.open("Keys");
  await expect(anns.page.getByText(/The winners of election 1 in .* were seated/)).toBeVisible();
  await expect(anns.page.getByText("An election has been called.")).toBeHidden();
});

test("a voter outside the space votes an amendment down, and officers adopt one that nobody opposes", async ({
  town,
}) => {
  const [treasury, ann, ben, cleo] = [await town.enrol(), await town.enrol(), await town.enrol(), await town.enrol()];
  await treasury.names([ann, ben], 0n);
  const space = await ann.does({ kind: "createSpace", name: "Back room", open: false });
  const roll = await drawRoll(ann, space, [ann.account, ben.account, cleo.account]);
  const clique = await drawRoll(ann, space, [ann.account, ben.account]);
  const [anns, cleos] = [await ann.phone(), await cleo.phone()];
  const approve = async (voters: bigint) => {
    const bylaws = { space, roll: voters, quorum: 2n, seconds: 15n };
    for (const officer of [ben, ann]) await officer.act({ kind: "adoptBylaws", treasury: treasury.account, bylaws });
  };
  await approve(roll);
  await anns.open("Keys");
  await anns.submit({ "Of which account": treasury.number }, "Show it");
  await cleos.visitSpace(Number(space));
  await approve(clique);

  await expect(cleos.card("Polls")).toContainText(/Amendment 2.*elected by roll 1.*passes unless more vote against/);
  await cleos.page.getByRole("radio", { name: "Against" }).check();
  await cleos.press("Vote");
  await agree(cleos);
  await expect(anns.page.getByText("They voted that down.")).toBeVisible({ timeout: 60_000 });
  await expect(anns.page.getByRole("button", { name: "Adopt the amendment" })).toBeHidden();

  await approve(clique);
  await anns.page.getByRole("button", { name: "Adopt the amendment" }).waitFor({ timeout: 60_000 });
  await anns.press("Adopt the amendment");
  await agree(anns);
  await expect(anns.page.getByText("It is to have its officers elected by roll 1")).toBeVisible();
  await expect(anns.page.getByText("the voters were asked")).toBeHidden();
});

test("a voter outside the space reads their own poll and no other, and changes their vote", async ({ town }) => {
  const [ann, cleo] = [await town.enrol(), await town.enrol()];
  const space = await ann.does({ kind: "createSpace", name: "Back room", open: false });
  for (const [text, voters] of [
    ["A new roof?", [ann.account, cleo.account]],
    ["Expel Cleo?", [ann.account]],
  ] as const) {
    const question = { text, options: ["Yes", "No"], mostChoices: 1n };
    const [roll, closes] = [await drawRoll(ann, space, voters), BigInt(Date.now() + 3_600_000)];
    await ann.does({ kind: "openPoll", space, roll, question, quorum: 1n, closes });
  }
  const cleos = await cleo.phone();
  await cleos.visitSpace(Number(space));
  await cleos.submit({ "The poll's number": "3" }, "Show the poll");
  await expect(cleos.card("Polls").getByRole("alert")).toBeVisible();
  await cleos.submit({ "The poll's number": "1" }, "Show the poll");

  await cleos.page.getByRole("radio", { name: "Yes" }).check();
  await cleos.press("Vote");
  await agree(cleos);
  await cleos.unfold("Change my vote");
  await cleos.page.getByRole("radio", { name: "No" }).check();
  await cleos.press("Vote");
  await agree(cleos);
  await expect(cleos.card("Polls")).toContainText(/1 ballot from 2 voters.*You have voted for “No”/);
  await cleos.unfold("Who has voted");
  await expect(cleos.page.getByRole("list", { name: "Ballots" })).toContainText(`${cleo.number} “No”`);
  await expect(cleos.card("Polls")).not.toContainText("Expel");

  const polls = (await ann.client.read(queries.entries(sorts.polls, space, 0n))).value?.entries;
  expect(polls?.map(({ value }) => value.ballots)).toEqual([1n, 0n]);
  expect((await ann.client.read(queries.entries(sorts.members, space, 0n))).value?.entries).toHaveLength(1);
});

test("the notice of an election goes once it is lost", async ({ town }) => {
  const [treasury, ann, ben] = [await town.enrol(), await town.enrol(), await town.enrol()];
  await treasury.names([ann, ben], 0n);
  const space = await ann.does({ kind: "createSpace", name: "Members", open: true });
  const roll = await drawRoll(ann, space, [ann.account, ben.account]);
  const bylaws = { space, roll, quorum: 2n, seconds: 15n };
  for (const officer of [ben, ann]) await officer.act({ kind: "adoptBylaws", treasury: treasury.account, bylaws });
  const anns = await ann.phone();
  await anns.open("Keys");
  await anns.submit({ "Of which account": treasury.number }, "Show it");
  const board = (await treasury.state())?.board;
  if (board) await ben.does({ kind: "callElection", space, roll, slate: { treasury: treasury.account, board } });

  await expect(anns.page.getByText("An election has been called.")).toBeVisible({ timeout: 14_000 });
  await expect(anns.page.getByText("An election has been called.")).toBeHidden({ timeout: 60_000 });
});

test("a review does not promise that a treasury with bylaws can be dissolved", async ({ town }) => {
  const [treasury, ann, ben] = [await town.enrol(), await town.enrol(), await town.enrol()];
  await treasury.names([ann, ben], 0n);
  const change = { kind: "vote", account: treasury.account, motion: { kind: "appoint", board: NO_BOARD } } as const;
  const verdict = async () => (await forecast(ann.client, ann.account, ann.key.publicKey, change)).verdict;
  const space = await ann.does({ kind: "createSpace", name: "Members", open: true });
  const bylaws = { space, roll: await drawRoll(ann, space, [ann.account, ben.account]), quorum: 2n, seconds: 15n };
  expect(await verdict()).toBe("done");

  for (const officer of [ben, ann]) await officer.act({ kind: "adoptBylaws", treasury: treasury.account, bylaws });

  expect(await verdict()).toBe("bylaws stand");
});
