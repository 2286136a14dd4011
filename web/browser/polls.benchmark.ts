/** How long polls and records take, through each interface, in a small co-op and a large one. */
import { expect, test } from "@playwright/test";
import { ABSENT, drawRoll, entriesOf, type Member, SpaceRecords, signAction, sorts, votersOf } from "../src/index.ts";
import { found, timer } from "./large-coop.ts";
import { Network } from "./network.ts";
import { Person, PHONE } from "./person.ts";

const PUTS_AT_ONCE = 8;
const FIRST_VOTER = 4;
const MOST_BALLOTS = 5_000;
const BALLOTS_AT_ONCE = 250;

async function all<T>(items: AsyncIterable<T>): Promise<T[]> {
  const gathered = [];
  for await (const item of items) gathered.push(item);
  return gathered;
}

async function fill(member: Member, count: number): Promise<void> {
  const first = await member.takeNumbers(count / PUTS_AT_ONCE);
  const queue = Array(count / PUTS_AT_ONCE).keys();
  const lane = async () => {
    for (const day of queue) {
      const writes = Array.from(
        { length: PUTS_AT_ONCE },
        (_, hour) =>
          ({ kind: "put", key: `hall/${day}/${hour}`, expected: ABSENT, value: new Uint8Array(60).fill(65) }) as const,
      );
      await member.client.submit(await member.signAs(first + BigInt(day), { kind: "writeRecords", space: 0n, writes }));
    }
  };
  await Promise.all(Array.from({ length: 50 }, lane));
}

/** The first 5,000 of the crowd have that member's key. */
async function castBallots({ client, key }: Member, count: number): Promise<void> {
  const queue = Array(Math.ceil(count / BALLOTS_AT_ONCE)).keys();
  const ballotOf = (voter: number) =>
    signAction(client.verifier.network, key, {
      signer: BigInt(FIRST_VOTER + voter),
      number: 0n,
      expiry: 0n,
      operation: { kind: "castBallot", space: 0n, poll: 1n, roll: 0n, choices: [BigInt(voter % 2)] },
    });
  const lane = async () => {
    for (const part of queue) {
      const first = part * BALLOTS_AT_ONCE;
      const some = Array.from({ length: Math.min(BALLOTS_AT_ONCE, count - first) }, (_, at) => ballotOf(first + at));
      await client.submitAll(await Promise.all(some));
    }
  };
  await Promise.all(Array.from({ length: 4 }, lane));
}

for (const [members, records] of [
  [10, 496],
  [300_000, 20_000],
] as const) {
  test(`a co-op of ${members} members, with ${records} records`, async ({ browser }) => {
    test.setTimeout(900_000);
    const [network, time] = [new Network(undefined, true), timer(members)];
    const command = (line: string) => time(`commons ${line}`, () => network.commons(...line.split(" ")));
    try {
      await found(network, members);
      const alice = network.member("alice");
      const headers = {
        authorization: `Bearer ${(await network.commons("pass", String(network.urls[0]), "--as", "alice")).trim()}`,
      };
      const get = (list: string) =>
        time(`HTTP, ${list}`, async () => (await fetch(`${network.urls[0]}/v1/spaces/0/${list}`, { headers })).json());

      await command("balance alice");
      await command(
        `poll open 0 Roof? --coop 0 --quorum 2 --as alice --until ${new Date(Date.now() + 2 * 86_400_000).toJSON().slice(0, 10)}`,
      );
      await command("poll vote 0 1 yes --as bob");
      const ballots = Math.min(members, MOST_BALLOTS);
      await time(`the library, ${ballots} ballots`, () => castBallots(alice, ballots));
      await network.settle();
      await command("poll show 0 1");
      await command("poll voters 0 0");
      expect(await command("poll ballots 0 1")).toContain(`have [${ballots / 2 + 1}, ${ballots / 2}]`);
      await get("voters?roll=0");
      await time("the library, a roll", async () =>
        drawRoll(
          alice,
          0n,
          (await all(entriesOf(alice.client, sorts.accounts, 0n))).map(({ key }) => key),
        ),
      );
      expect(await time("the library, its voters", () => all(votersOf(alice.client, 0n, 0n)))).toHaveLength(
        members + 4,
      );

      await time("the library, putting all records", () => fill(alice, records));
      const calendar = await SpaceRecords.of(alice, 0n);
      expect(await time("the library, all records", () => all(calendar.list()))).toHaveLength(records);
      await time("the library, one day's", () => all(calendar.list("hall/7/")));
      await get("records");
      await command("record list 0 hall/2 --as alice");
      await command("record put 0 kitchen/9 Soup --pay bob 1 --as alice");

      const phone = await Person.arrive(browser, network, { key: "alice", ...PHONE });
      await time("the page, the polls", () =>
        phone.visitSpace(0).then(() => phone.page.getByRole("radio").first().waitFor()),
      );
      await time("the page, the first ballots", () =>
        phone.unfold("Who has voted").then(() => phone.page.getByRole("list", { name: "Ballots" }).waitFor()),
      );
      await time("the page, the records", () =>
        phone.unfold("Show the records").then(() => phone.page.getByRole("list", { name: "Records" }).waitFor()),
      );
      await phone.unfold("Open a poll");
      await phone.page.getByLabel("Who votes").selectOption({ index: 1 });
      await time("the page, a poll's review", () =>
        phone
          .submit({ "The question": "Door?", "Ballots needed": "2" }, "Review the poll")
          .then(() => phone.dialog.waitFor({ timeout: 300_000 })),
      );
      await time("the page, opening it", () =>
        phone.confirm().then(() => expect(phone.log).toContainText("Saved", { timeout: 300_000 })),
      );
    } finally {
      await network.stop();
    }
  });
}
