/** Closed spaces, across the page, the library and the command. */
import { expect } from "@playwright/test";
import { KeyNote } from "../src/closed/key-note.ts";
import { FolderStore } from "../src/folder-store.ts";
import {
  Client,
  ClosedSpace,
  formatKeyFile,
  formatLink,
  handOverForGood,
  Member,
  Operation,
  Outbox,
  provePossession,
  queries,
  SigningKey,
  salted,
  statement,
  strandedBy,
  toHex,
  type WholePost,
} from "../src/index.ts";
import type { Person } from "./person.ts";
import { Resident, type Town, test } from "./town.ts";

const posts = (author: Resident, space: bigint, text: string) =>
  new ClosedSpace(author, space).post(new TextEncoder().encode(text));

async function admit(admin: Resident, space: bigint, guest: Resident): Promise<void> {
  await admin.does({ kind: "invite", space, member: guest.account });
  await guest.does({ kind: "join", space });
}

async function visit(resident: Resident, space: bigint): Promise<Person> {
  const phone = await resident.phone();
  await phone.visitSpace(Number(space));
  return phone;
}

async function write(phone: Person, text: string): Promise<void> {
  await phone.submit({ "Write a post": text }, "Post");
  await phone.saved();
  await expect(phone.posts).toContainText(text);
}

test("the page and the command read each other's posts, and a removed member reads no more", {
  tag: "@firefox",
}, async ({ town }) => {
  const [ann, ben] = [await town.enrol(), await town.enrol()];
  const anns = await ann.phone();
  await anns.open("Spaces");
  await anns.page.getByLabel("Who may join").selectOption("Only those invited");
  await anns.submit({ "Its name": "The board" }, "Start it");
  await anns.look("start");
  await anns.confirm();
  await expect(anns.log).toContainText("It is space");
  const space = BigInt(/It is space (\d+)/.exec(await anns.log.innerText())?.[1] ?? "");
  await anns.saved();
  await anns.visitSpace(Number(space));
  await write(anns, "Before Ben");
  await admit(ann, space, ben);
  await write(anns, "Welcome, Ben");

  const asBen = ["--as", ben.keyName];
  expect(await town.network.commons("space", "read", String(space), ...asBen)).toContain("Welcome, Ben");
  await ben.addsDevice();
  await town.network.commons("space", "post", String(space), "Thank you", ...asBen);
  await expect(anns.posts).toContainText("Thank you");
  const bens = await visit(ben, space);
  await expect(bens.posts).toContainText(/Thank you.*Welcome, Ben.*while you were not a member/);
  await bens.look("newcomer");

  await anns.press("Ban its author");
  await anns.confirm();
  await anns.saved();
  await anns.page.getByRole("button", { name: "Erase" }).first().click();
  await anns.confirm();
  await anns.saved();
  await write(anns, "After Ben");
  await expect(anns.posts).toContainText("Erased.");
  await town.network.settle();
  await expect(bens.page.getByText("Only its members can read this space")).toBeVisible();
  // An honest node does not show him the post. Here he has it from one that lies.
  const leaked = (await ann.client.read(queries.newestPost(space))).value;
  expect(leaked && (await new ClosedSpace(ben, space).open(leaked)).legibility).toBe("withheld");
});

test("a recovered account gets its keys when another member looks in, and the lost phone gets none", async ({
  town,
}) => {
  const [ann, ben, cy] = [await town.enrol(), await town.enrol(), await town.enrol()];
  const space = await ben.does({ kind: "createClosedSpace", name: "Tenants", showsPast: false });
  await admit(ben, space, ann);
  await posts(ben, space, "The old minutes");
  await ann.names([ben, cy], 1n);
  const found = new Resident(town, ann.account, SigningKey.generate());
  const newKey = await provePossession(found.key, ann.account);
  for (const guardian of [ben, cy]) await guardian.does({ kind: "recover", account: ann.account, newKey });
  await expect.poll(async () => (await ann.state())?.keys).toEqual([newKey.key]);

  const anns = await visit(found, space);
  await expect(anns.posts).toContainText("Locked on this device");
  await write(anns, "I am back");
  await anns.look("locked");
  await visit(ben, space);

  await expect(anns.posts).toContainText("The old minutes");
  const newest = (await ann.client.read(queries.newestPost(space))).value;
  expect(newest && (await new ClosedSpace(ann, space).open(newest)).legibility).toBe("awaiting key");
});

test("a browser without X25519 reads and posts, and one whose key can only sign renews it", async ({ town }) => {
  const [ann, ben] = [await town.enrol(), await town.enrol()];
  const space = await ben.does({ kind: "createClosedSpace", name: "Tenants", showsPast: true });
  await posts(ben, space, "The old minutes");
  await admit(ben, space, ann);
  const anns = await ann.phone();
  await anns.page.evaluate(
    (place) =>
      new Promise((done) => {
        const opening = indexedDB.open("keyval-store");
        opening.onsuccess = () => {
          const transaction = opening.result.transaction("keyval", "readwrite");
          transaction.objectStore("keyval").delete(place);
          transaction.oncomplete = () => done(true);
        };
      }),
    `opening ${toHex(ann.key.publicKey)}`,
  );
  await anns.page.addInitScript(`for (const name of ["generateKey", "importKey"]) {
    const real = crypto.subtle[name].bind(crypto.subtle);
    crypto.subtle[name] = (...given) => JSON.stringify(given).includes("X25519") ? Promise.reject(new Error()) : real(...given);
  }`);
  await anns.visitSpace(Number(space));
  await anns.page.reload();

  await anns.press("Renew this browser's key");
  await anns.saveKeyFile();
  await expect(anns.posts).toContainText("Locked on this device");
  await posts(ben, space, "Welcome");
  await anns.submit({ "Write a post": "Thank you" }, "Post");
  await expect(anns.posts).toContainText(/Thank you.*Welcome.*The old minutes/);
});

async function withSecrets(town: Town): Promise<{ ann: Resident; space: bigint }> {
  const [ann, ben] = [await town.enrol(), await town.enrol()];
  const space = await ann.does({ kind: "createClosedSpace", name: "Diary", showsPast: false });
  await posts(ann, space, "The old minutes");
  await town.network.commons("pay", ann.number, "5", "--reference", "Plumber", "--as", ben.keyName);
  await town.network.settle();
  return { ann, space };
}

async function expectAllToOpen(phone: Person, space: bigint): Promise<void> {
  await phone.open("Account");
  await expect(phone.statement.first()).toContainText("Plumber");
  await phone.visitSpace(Number(space));
  await expect(phone.posts).toContainText("The old minutes");
}

test("a new device reads everything, though the old one is cut off as soon as it says Saved", async ({ town }) => {
  const { ann, space } = await withSecrets(town);
  const next = new Resident(town, ann.account, SigningKey.generate());
  const newKey = await provePossession(next.key, ann.account);
  const old = await ann.phone();
  // No action gets through after the one that adds the key.
  let isAdded = false;
  await old.page.route(/v1\/batch/, (route) => {
    const body = route.request().postDataBuffer() ?? Buffer.of();
    const adds = body.includes(Buffer.from(Operation.encode({ kind: "addKey", newKey })));
    isAdded ||= adds;
    return isAdded && !adds ? route.abort() : route.continue();
  });
  await old.paste(formatLink(`${town.network.urls[0]}/`, { kind: "device", account: ann.account, newKey }));
  await old.press("Add this device");
  await expect(old.log).toContainText("Saved");
  await old.page.context().close();

  await town.network.settle();
  await expectAllToOpen(await next.phone(), space);
});

test("a device is not removed while it alone opens something, and it hands that over at its next visit", async ({
  town,
}) => {
  const { ann, space } = await withSecrets(town);
  const phone = await (await ann.addsDevice()).phone();
  await phone.open("Keys");
  await phone.press("Remove");
  await phone.confirm();
  await expect(phone.dialog).toContainText(`opens some posts of space ${space}, 1 sealed reference`);
  await phone.look("only-it-opens");
  expect((await ann.state())?.votes).toEqual([]);

  const old = await ann.phone();
  const change = { leaving: [ann.key.publicKey], staying: (await ann.state())?.keys.slice(1) ?? [] };
  await expect.poll(() => strandedBy(ann, change)).toBeUndefined();
  await old.page.context().close();
  await town.network.settle();
  await phone.confirm();
  await phone.counted();
  await expectAllToOpen(phone, space);
});

test("a grant that a member made up lets no device go with its posts", async ({ town }) => {
  const [ann, ben] = [await town.enrol(), await town.enrol()];
  const space = await ann.does({ kind: "createClosedSpace", name: "Diary", showsPast: false });
  await posts(ann, space, "The old minutes");
  const epoch = (await ann.client.read(queries.space(space))).value?.secrecy?.keyEpoch as bigint;
  await admit(ann, space, ben);
  const next = await ann.addsDevice();
  const grant: KeyNote = { kind: "grant", device: next.key.publicKey, epochs: [epoch], secrets: new Uint8Array(80) };
  const body = salted(KeyNote.encode(grant));
  await ben.does({ kind: "post", space, body, seal: { purpose: "key exchange", turn: 0n } });

  const phone = await next.phone();
  await phone.open("Keys");
  await phone.press("Remove");
  await phone.confirm();
  await expect(phone.dialog).toContainText(`opens some posts of space ${space}`);

  await handOverForGood(ann, next.key.publicKey);
  await town.network.settle();
  await phone.confirm();
  await phone.counted();
  await phone.visitSpace(Number(space));
  await expect(phone.posts).toContainText("The old minutes");
});

test("a grant that another member made up is believed neither of a third key nor by one who leaves", async ({
  town,
}) => {
  const [ann, ben] = [await town.enrol(), await town.enrol()];
  const space = await ann.does({ kind: "createClosedSpace", name: "Annals", showsPast: true });
  await posts(ann, space, "Founded");
  const epoch = (await ann.client.read(queries.space(space))).value?.secrecy?.keyEpoch as bigint;
  await admit(ann, space, ben);
  const [second, third] = [await ann.addsDevice(), await ann.addsDevice()];
  for (const { key } of [third, ben]) {
    const grant: KeyNote = { kind: "grant", device: key.publicKey, epochs: [epoch], secrets: new Uint8Array(80) };
    const body = salted(KeyNote.encode(grant));
    await ben.does({ kind: "post", space, body, seal: { purpose: "key exchange", turn: 0n } });
  }
  await town.network.settle();

  const change = { leaving: [ann.key.publicKey], staying: [second.key.publicKey, third.key.publicKey] };
  expect.soft((await strandedBy(second, change))?.spaces).toEqual([space]);

  await new ClosedSpace(ann, space).handOverToMembers();
  await ann.does({ kind: "leave", space });
  await town.network.settle();
  const bens = await visit(ben, space);
  await expect(bens.posts).toContainText("Founded");
  await bens.press("Leave");
  await expect(bens.dialog).toContainText("last member");
});

async function textOf(reader: Member, space: bigint, post: WholePost): Promise<string> {
  return new TextDecoder().decode((await new ClosedSpace(reader, space).open(post)).text);
}

const newestPostOf = async (member: Member, space: bigint) =>
  (await member.client.read(queries.newestPost(space))).value as WholePost;

test("a program that only rotates its key still reads its posts, and a reference that crosses the rotation", async ({
  town,
}, info) => {
  const [ann, ben] = [await town.enrol(), await town.enrol()];
  const space = await ann.does({ kind: "createClosedSpace", name: "Diary", showsPast: false });
  await posts(ann, space, "Founded");
  const post = await newestPostOf(ann, space);
  const key = SigningKey.generate();
  const rotation = { kind: "rotateKey", newKey: await provePossession(key, ann.account) } as const;
  // Ben's payment is sealed and signed before the rotation, and sent after it.
  const bensStore = new FolderStore(info.outputPath("ben"));
  const add = bensStore.add.bind(bensStore);
  bensStore.add = async (...stored) => {
    await new Outbox(ann, new FolderStore(info.outputPath("ann"))).act(rotation);
    await add(...stored);
  };

  await new Outbox(ben, bensStore).act({ kind: "transfer", recipient: ann.account, amount: 5n, reference: "Plumber" });

  await town.network.settle();
  const phone = new Member(new Client({ network: town.network.id, nodes: town.network.urls }), ann.account, key);
  expect.soft(await textOf(phone, space, post)).toBe("Founded");
  expect((await statement(phone.client, ann.account)).rows.map(({ line }) => line.reference)).toContain("Plumber");
});

for (const showsPast of [false, true])
  test(`a program that only leaves reaches the new devices of more than eight members (past: ${showsPast})`, async ({
    town,
  }, info) => {
    const ann = await town.enrol();
    const space = await ann.does({ kind: "createClosedSpace", name: "Assembly", showsPast });
    const others = await Promise.all(Array.from({ length: 10 }, () => town.enrol(0n)));
    for (const guest of others) await admit(ann, space, guest);
    await posts(ann, space, "Founded");
    const post = await newestPostOf(ann, space);
    const devices = await Promise.all(others.map((each) => each.addsDevice()));

    await new Outbox(ann, new FolderStore(info.outputPath("ann"))).act({ kind: "leave", space });

    await town.network.settle();
    for (const device of devices) expect(await textOf(device, space, post)).toBe("Founded");
  });

test("nobody leaves while the only other reader is being recovered, unless they insist", async ({ town }) => {
  const [ann, ben, cy] = [await town.enrol(), await town.enrol(), await town.enrol()];
  const space = await ben.does({ kind: "createClosedSpace", name: "Yard", showsPast: false });
  await admit(ben, space, ann);
  await posts(ben, space, "Together");
  await ann.names([ben, cy], 86_400n);
  const newKey = await provePossession(SigningKey.generate(), ann.account);
  for (const guardian of [ben, cy]) await guardian.does({ kind: "recover", account: ann.account, newKey });
  await town.network.settle();

  const bens = await visit(ben, space);
  await bens.press("Leave");
  await bens.confirm();

  await expect(bens.dialog).toContainText("no heir yet");
  await expect(bens.dialog.getByLabel("Leave even if the others then cannot open all posts")).toBeVisible();
});

test("a made-up grant answers no request, and a true one is not sent again", async ({ town }) => {
  const [ann, ben, cy] = [await town.enrol(), await town.enrol(), await town.enrol()];
  const space = await ann.does({ kind: "createClosedSpace", name: "Annals", showsPast: true });
  await posts(ann, space, "Founded");
  const read = async () => {
    await town.network.settle();
    return (await ann.client.read(queries.space(space))).value?.secrecy;
  };
  const epoch = (await read())?.keyEpoch as bigint;
  const founded = (await ann.client.read(queries.newestPost(space))).value as WholePost;
  for (const guest of [ben, cy]) await admit(ann, space, guest);
  const cys = new ClosedSpace(cy, space);
  await cys.open(founded);
  await cys.tend();
  const grant: KeyNote = { kind: "grant", device: cy.key.publicKey, epochs: [epoch], secrets: new Uint8Array(80) };
  await ben.does({
    kind: "post",
    space,
    body: salted(KeyNote.encode(grant)),
    seal: { purpose: "key exchange", turn: 0n },
  });
  await read();

  await new ClosedSpace(ann, space).tend();
  const answered = await read();
  await new ClosedSpace(ann, space).tend();

  expect((await cys.open(founded)).legibility).toBe("readable");
  expect((await read())?.newestNote).toBe(answered?.newestNote);
});

async function successorOf(old: Resident, town: Town) {
  const next = new Resident(town, old.account, SigningKey.generate());
  const newKey = await provePossession(next.key, old.account);
  return {
    next,
    newKey,
    link: formatLink(`${town.network.urls[0]}/`, { kind: "device", account: old.account, newKey }),
  };
}

/** The second voter is told what may be lost, and is not stopped. */
async function recover(old: Resident, [first, second]: [Resident, Resident], town: Town): Promise<Resident> {
  const { next, newKey, link } = await successorOf(old, town);
  await first.does({ kind: "recover", account: old.account, newKey });
  const phone = await second.phone();
  await phone.paste(link);
  await expect(phone.dialog).toContainText("are lost with that key");
  await phone.press("It is their device");
  await expect.poll(async () => (await old.state())?.keys).toEqual([newKey.key]);
  return next;
}

test("a recovered account takes over what only its earlier key opens, from that key's file", async ({ town }) => {
  const { ann, space } = await withSecrets(town);
  const guardians: [Resident, Resident] = [await town.enrol(), await town.enrol()];
  await ann.names(guardians, 1n);
  const phone = await visit(await recover(ann, guardians, town), space);
  await expect(phone.posts).toContainText("Locked on this device");

  await phone.open("Keys");
  await phone.unfold("Old posts or references are locked");
  for (const [key, said] of [
    [SigningKey.generate(), "opens nothing that this device lacks"],
    [ann.key as SigningKey, "now reads all that the earlier key could"],
  ] as const) {
    const buffer = Buffer.from(formatKeyFile({ key, account: undefined }));
    await phone.page
      .getByLabel("Choose the earlier key's file")
      .setInputFiles({ name: "a.key", mimeType: "text/plain", buffer });
    await expect(phone.page.getByText(said)).toBeVisible();
  }
  await phone.look("taken-over");

  await phone.page.reload();
  await expectAllToOpen(phone, space);
});

test("a removed device that has no file is added again, and then hands over", async ({ town }) => {
  const { ann, space } = await withSecrets(town);
  const old = await ann.phone();
  const guardians: [Resident, Resident] = [await town.enrol(), await town.enrol()];
  await ann.names(guardians, 1n);
  const phone = await (await recover(ann, guardians, town)).phone();

  await old.open("Keys");
  await old.unfold("I have no file of this key");
  await old.look("shut-out");
  await phone.scan(old);
  await phone.press("Add this device");

  await expectAllToOpen(phone, space);
});

test("a treasury's device hands over to the one that its officers then put in its place", async ({ town }) => {
  const { ann, space } = await withSecrets(town);
  const officers = [await town.enrol(), await town.enrol()];
  await ann.names(officers, 0n);
  const { next, newKey, link } = await successorOf(ann, town);
  const old = await ann.phone();
  await old.paste(link);
  await old.press("Hand over");
  await expect(old.dialog).toBeHidden();
  await old.page.context().close();

  for (const officer of officers) await officer.does({ kind: "recover", account: ann.account, newKey });
  await town.network.settle();
  await expectAllToOpen(await next.phone(), space);
});

test("a founder who leaves gives the past to those who have not asked for it yet", async ({ town }) => {
  const [ann, ben, cy] = [await town.enrol(), await town.enrol(), await town.enrol()];
  const space = await ann.does({ kind: "createClosedSpace", name: "Annals", showsPast: true });
  await posts(ann, space, "Founded");
  await admit(ann, space, ben);
  await admit(ann, space, cy);
  const anns = await visit(ann, space);
  await anns.press("Leave");
  await anns.confirm();
  await anns.saved();
  await town.network.settle();

  await expect((await visit(cy, space)).posts).toContainText("Founded");
});

test("an erased post leaves another member's open page within seconds", async ({ town }) => {
  const [ann, ben] = [await town.enrol(), await town.enrol()];
  const space = await ann.does({ kind: "createSpace", name: "Hall", open: true });
  const post = await ann.does({ kind: "post", space, body: salted(Buffer.from("Regretted")) });
  await ben.does({ kind: "join", space });
  const bens = await visit(ben, space);
  await bens.posts.getByText("Regretted").click();
  await ann.does({ kind: "erase", post });
  // The page reads all its posts again every 30 s.
  await expect(bens.posts).toContainText("Erased.", { timeout: 15_000 });
});

test("an admin sees who may still enter, and is told that a stranger was not in the space", async ({ town }) => {
  const [ann, ben, cy] = [await town.enrol(), await town.enrol(), await town.enrol()];
  const space = await ann.does({ kind: "createClosedSpace", name: "Board", showsPast: false });
  await ann.does({ kind: "invite", space, member: ben.account });
  const anns = await visit(ann, space);
  await anns.unfold("Invitations, bans and roles");
  const listed = anns.page.getByRole("list", { name: "Bans and invitations" });
  await expect(listed).toContainText(`${ben.number} is invited`);
  expect(await town.network.commons("list", "bans", String(space))).toContain(`${ben.number} is invited`);
  await anns.look("invited");

  await anns.submit({ "Account to remove": cy.number }, "Remove");
  await anns.confirm();
  await expect(anns.log).toContainText(/Refused.*not in the space/);
  await anns.press("Close");
  await anns.press("Withdraw");
  await anns.confirm();
  await anns.saved();
  await expect(anns.page.getByText("Nobody is on this list.")).toBeVisible();
  expect((await ben.act({ kind: "join", space })).receipt.inclusion.outcome.verdict).toBe("not invited");
});
