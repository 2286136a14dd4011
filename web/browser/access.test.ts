/** What a member sets up outlives a change of phones, and the page says truly what a vote does, and when. */
import { expect } from "@playwright/test";
import { Request } from "../src/frames.ts";
import { acceptInvitation, accountName, inviteMember, PaymentRun, provePossession, SigningKey } from "../src/index.ts";
import { Pass } from "../src/visit.ts";
import { Reader } from "../src/wire.ts";
import { Person, PHONE } from "./person.ts";
import { Resident, type Town, test } from "./town.ts";

const KIND_OF_A_PASS = 9;
const THREE_DAYS = 3n * 86_400n;

function expectInThreeDays(text: string): void {
  const due = Date.parse(/takes effect at (\d\d \w+ \d{4}, \d\d:\d\d)/.exec(text)?.[1] ?? "");
  expect(Math.round((due - Date.now()) / 86_400_000), text).toBe(3);
}

async function newPhoneFor({ browser, network }: Town, { number }: Resident): Promise<Person> {
  const phone = await Person.arrive(browser, network, PHONE);
  await phone.submit({ "Your account": number }, "Use this device");
  await phone.saveKeyFile();
  return phone;
}

async function vouch(trustee: Resident, asking: Person): Promise<void> {
  const phone = await trustee.phone();
  await phone.paste(await asking.link("This device's link"));
  await phone.press("It is their device");
  await phone.counted();
}

async function treasuryWithApprovedRun(town: Town) {
  const [treasury, ...officers] = [await town.enrol(), await town.enrol(), await town.enrol(), await town.enrol()];
  await treasury.names(officers, 0n);
  const { id: run } = new PaymentRun("Wages", [{ recipient: officers[0].account, amount: 70n }]);
  for (const officer of officers.slice(1)) {
    await officer.votes(
      { kind: "grant", mandate: { kind: "forRun", key: treasury.key.publicKey, run, credits: 70n } },
      treasury,
    );
  }
  return { treasury, officers, rows: `account,credits\n${officers[0].number},70\n` };
}

test("a guardian who has changed phones still recovers the account", { tag: "@firefox" }, async ({ town }) => {
  const [ann, ben, cy] = [await town.enrol(), await town.enrol(), await town.enrol()];
  await ann.names([ben, cy], 1n);
  const bensNew = await ben.changesPhones();

  const phone = await newPhoneFor(town, ann);
  await vouch(bensNew, phone);
  const last = await cy.phone();
  await last.paste(await phone.link("This device's link"));
  await last.press("It is their device");

  await phone.pay(ben.number, 10);
  await expect(phone.balance).toHaveText("990 credits");
});

test("an officer's second phone has no vote, and the one that replaces the first has", async ({ town }) => {
  const [treasury, ann, ben] = [await town.enrol(), await town.enrol(), await town.enrol()];
  await treasury.names([ann, ben], 0n);
  const lock = async (phone: Person) => {
    await phone.open("Keys");
    await phone.submit({ "Of which account": treasury.number }, "Show it");
    await phone.press("Lock the account");
  };
  const second = await (await ann.addsDevice()).phone();
  await lock(second);
  await expect(second.card(/^Treasury/)).toContainText(/Only your device .* can vote here.*This device has no vote/);

  const [old, next] = [await ann.phone(), await newPhoneFor(town, ann)];
  await old.paste(await next.link("This device's link"));
  await old.press("It replaces this device");
  await old.look("replace");
  await old.press("Replace this device");
  await lock(next);
  await next.confirm();
  await expect.poll(async () => (await treasury.state())?.votes.length).toBe(1);
});

test("a new member reads what was sealed for her invitation, and no failed hand-over replaces her phone unasked", async ({
  town,
}) => {
  const { steward, network } = town;
  const link = await inviteMember(steward, "Erin", network.urls);
  await network.settle();
  await network.commons("pay", accountName(link.account), "5", "--reference", "Welcome", "--as", "alice");
  await network.settle();
  const key = SigningKey.generate();
  await acceptInvitation(steward.client, link, key);
  const erin = new Resident(town, link.account, key);
  const [old, next] = [await erin.phone(), await newPhoneFor(town, erin)];
  await expect(old.statement.last()).toContainText("Welcome");

  await old.paste(await next.link("This device's link"));
  await old.press("It replaces this device");
  await expect(old.dialog).toContainText("takes this one's place");
  await old.page.route(/v1\/batch/, (route) => {
    const body = Uint8Array.from(route.request().postDataBuffer() ?? []);
    if (body[1] !== KIND_OF_A_PASS) return route.continue();
    const reader = new Reader(body.subarray(2));
    Pass.read(reader);
    return Request.read(reader).kind === "lines" ? route.abort() : route.continue();
  });
  await old.press("Replace this device");
  await expect(old.dialog).toContainText("Nothing was changed");
  await old.page.getByLabel("Replace the key all the same").check();
  await old.press("Replace this device");
  await expect.poll(async () => (await erin.state())?.keys).not.toContainEqual(key.publicKey);
});

test("whoever dismisses one of two guardians is told that both go, and when", async ({ town }) => {
  const [ann, ben, cy] = [await town.enrol(), await town.enrol(), await town.enrol()];
  await ann.names([ben, cy], THREE_DAYS);
  const phone = await ann.phone();
  await phone.open("Keys");
  await phone.page.getByRole("button", { name: "Dismiss" }).first().click();

  await expect(phone.dialog).toContainText(`all of them go: ${ben.number}, ${cy.number}`);
  expectInThreeDays(await phone.dialog.innerText());
  await phone.look("dismiss");
  await phone.press("Cancel");
  expect((await ann.state())?.votes).toEqual([]);
});

test("a rent and a run's approval outlive the phone on which they were set up", async ({ town }) => {
  const [tenant, landlord] = [await town.enrol(), await town.enrol()];
  await tenant.rentsFrom(landlord, "Rent", 300n);
  await tenant.names([landlord, await town.enrol()], 1n);
  const tenants = await (await tenant.addsDevice()).phone();
  await tenants.open("Keys");
  await tenants.press("Remove");
  await expect(tenants.dialog).toContainText(/This goes on being paid: 300 credits a month.*Rent/);
  await tenants.confirm();
  await tenants.saved();
  await tenants.open("Account");
  await expect(tenants.mandates).toHaveText([/300 credits a month.*Rent.*device that has since been removed/]);
  await (await landlord.phone()).collect(tenant.number);
  await tenants.page.reload();
  await expect(tenants.balance).toHaveText("700 credits");

  const { treasury, officers, rows } = await treasuryWithApprovedRun(town);
  const key = SigningKey.generate();
  const newKey = await provePossession(key, treasury.account);
  for (const officer of officers.slice(1)) await officer.does({ kind: "recover", account: treasury.account, newKey });
  const treasurers = await new Resident(town, treasury.account, key).phone();
  await treasurers.submitRun("Wages", rows, "Send the run");
  await treasurers.confirm();
  await expect(treasurers.balance).toHaveText("930 credits");
});

test("after a theft, the owner is asked whether a rent is theirs", async ({ town }) => {
  const [stolen, landlord, friend] = [await town.enrol(), await town.enrol(), await town.enrol()];
  await stolen.names([landlord, friend], 1n);
  await stolen.rentsFrom(landlord, "Rent", 300n);
  const phone = await (await stolen.addsDevice()).phone();
  await phone.open("Keys");
  await phone.press("A device was stolen: keep only this one");
  await expect(phone.dialog).toContainText("not paid until the owner confirms them: “Rent”");
  await phone.confirm();
  await phone.saved();

  await phone.open("Account");
  await expect(phone.mandates).toContainText("not paid until you confirm it");
  await phone.press("Confirm it");
  await phone.confirm();
  await phone.saved();
  await phone.press("Pay this month's");
  await phone.confirm();
  await expect(phone.balance).toHaveText("700 credits");
});

test("a treasury that is said to be locked says so too, and its old phone pays nothing", async ({ town }) => {
  const { treasury, officers, rows } = await treasuryWithApprovedRun(town);
  const asking = await newPhoneFor(town, treasury);
  await vouch(officers[0], asking);
  await expect(asking.page.getByText("The account is locked")).toBeVisible();

  const old = await treasury.phone();
  await expect.soft(old.card(/^Account/)).toContainText("The account is locked");
  await old.submitRun("Wages", rows, "Send the run");
  await expect(old.card("Approved payments")).toContainText("The account is locked");
  const batch = new PaymentRun("Wages", [{ recipient: officers[0].account, amount: 70n }]).batch(0);
  await expect(treasury.act(batch, { patienceMillis: 0 })).rejects.toThrow();
  expect((await treasury.state())?.balance).toBe(1_000n);
});

test("with two devices, naming officers and removing a device say when they take effect", async ({ town }) => {
  const [ann, ben, cy] = [await town.enrol(), await town.enrol(), await town.enrol()];
  await ann.addsDevice();
  const phone = await ann.phone();
  const expectDelay = async () => {
    expectInThreeDays(await phone.dialog.innerText());
    await phone.confirm();
    await expect(phone.log).toContainText(/Vote counted.*It takes effect at/);
    expectInThreeDays(await phone.log.innerText());
    await phone.press("Close");
  };
  await phone.open("Keys");
  await phone.press("Remove");
  await expectDelay();
  await phone.press("Take my vote back");
  await phone.confirm();
  await phone.saved();

  await phone.unfold("Name guardians");
  await phone.page.getByLabel("They are").selectOption("Officers, who alone decide what it pays");
  await phone.submit({ "Their accounts": `${ben.number}, ${cy.number}` }, "Name them");
  await expectDelay();
});

test("an objection that does not stop a recovery says so, before and after", async ({ town }) => {
  const [ann, ...guardians] = [await town.enrol(), await town.enrol(), await town.enrol()];
  await ann.names(guardians, THREE_DAYS);
  const newKey = await provePossession(SigningKey.generate(), ann.account);
  for (const guardian of guardians) await guardian.does({ kind: "recover", account: ann.account, newKey });
  const phone = await ann.phone();
  await phone.open("Keys");

  await phone.press("Object");
  await expect.soft(phone.dialog).toContainText("This does not stop the vote to keep only");
  await phone.confirm();
  await expect(phone.log).toContainText("This does not stop the vote to keep only");
  expectInThreeDays(await phone.log.innerText());
  await expect(phone.log).not.toContainText("Saved");
  await phone.look("objection");
});
