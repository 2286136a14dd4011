/** What members do with their phones. Every screen is checked for accessibility at a phone's size. */
import { writeFileSync } from "node:fs";
import { type Browser, chromium, expect } from "@playwright/test";
import { attestName, formatLink, inviteMember, monthOf, PaymentRun, queries, salted } from "../src/index.ts";
import { type Network, test } from "./network.ts";
import { Person, PHONE } from "./person.ts";

test.use({ isPrivate: true });

const [ALICE, BOB, CAROL, STEWARD] = ["0-98", "1-95", "2-92", "3-89"] as const;

const withPhone = (browser: Browser, network: Network, key?: string) =>
  Person.arrive(browser, network, { key, ...PHONE });

async function nameTrustees(
  owner: Person,
  accounts: string,
  role = "Guardians, who can lock and recover it",
): Promise<string> {
  await owner.open("Keys");
  await owner.unfold("Name guardians");
  await owner.page.getByLabel("They are").selectOption(role);
  await owner.submit({ "Their accounts": accounts }, "Name them");
  const asked = await owner.dialog.innerText();
  await owner.confirm();
  await owner.saved();
  return asked;
}

async function newPhoneFor(browser: Browser, network: Network, account: string): Promise<Person> {
  const phone = await withPhone(browser, network);
  await phone.submit({ "Your account": account }, "Use this device");
  await phone.saveKeyFile();
  return phone;
}

async function vouch(guardian: Person, owner: Person): Promise<void> {
  await guardian.open("Keys");
  await guardian.scan(owner);
  await guardian.press("It is their device");
  await guardian.counted();
}

async function skipDays(network: Network, days: number, ...people: Person[]): Promise<void> {
  const aheadMillis = await network.skipDays(days);
  for (const person of people) await person.returnAfter(aheadMillis);
}

test("a newcomer joins by a link that works once, and pays a request, in under ten taps", async ({
  browser,
  network,
}) => {
  const steward = await withPhone(browser, network, "steward");
  await steward.unfold("Vouch for a member's name");
  await steward.submit({ "Their account": BOB, "Their name": "Bob's Bakery" }, "Vouch for it");
  const bob = await withPhone(browser, network, "bob");
  await bob.scan(steward);
  await bob.press("Keep this name");
  await bob.submit({ "How much": "12", "What for": "Two loaves" }, "Make a request");
  await bob.look("request", bob.card("Ask to be paid"));
  const request = await bob.link("Your request's link");
  await steward.press("Done");
  await steward.submit({ "A new member's name": "Dana Okafor" }, "Make their link");
  await steward.confirm();
  const invitation = await steward.link("Their link");
  await steward.look("invitation");

  const dana = await Person.follow(browser, "about:blank", PHONE);
  let taps = 0;
  await dana.page.exposeFunction("tapped", () => taps++);
  await dana.page.addInitScript("addEventListener('pointerdown', () => tapped())");
  const tapLink = (address: string) => dana.page.goto(address).then(() => taps++);
  await tapLink(invitation);
  await expect(dana.dialog).toBeVisible();
  await dana.look("welcome");
  await dana.saveKeyFile();
  await expect(dana.balance).toHaveText("0 credits");
  await network.commons("pay", await dana.page.getByTestId("account").innerText(), "100", "--as", "alice");
  await expect(dana.page.getByText("You have been paid 100 credits")).toBeVisible();
  await dana.look("paid");
  await tapLink(request);
  await expect(dana.page.getByTestId("payee")).toContainText(/Bob's Bakery.*Co-op 0 vouches/);
  await dana.look("confirmation", dana.dialog);
  await dana.press("Pay now");
  await expect(dana.log).toContainText("Saved: Pay 12 credits to 1-95");
  expect(taps).toBe(5);
  await expect(bob.page.getByText("You have been paid 12 credits")).toBeVisible();

  await dana.open("Bob's Bakery");
  await dana.submit({ Credits: "3" }, "Review");
  await dana.press("Pay now");
  await expect(dana.balance).toHaveText("85 credits");

  const latecomer = await Person.follow(browser, invitation, PHONE);
  await expect(latecomer.page.getByRole("alert")).toContainText("has been used already");

  // The command reads the page's links, and the page the command's.
  expect(await network.commons("link", "show", request)).toContain(`"Bob's Bakery", asks for 12 credits`);
  await latecomer.page.goto(
    String((await network.commons("link", "invite", "Emil", "--as", "steward")).split("\n")[1]),
  );
  await latecomer.saveKeyFile();
  await expect(latecomer.card(/Emil/)).toContainText("0 credits");

  const pass = await network.commons("pass", String(network.urls[0]), "--as", "operator0");
  const headers = { Authorization: `Bearer ${pass.trim()}` };
  const blocks = await (await fetch(`${network.urls[0]}/v1/blocks?from=1`, { headers })).text();
  expect(blocks).toContain(Buffer.from("Two loaves").toString("hex"));
  for (const name of ["Dana", "Bakery"]) expect(blocks).not.toContain(Buffer.from(name).toString("hex"));

  const exported = await dana.page.evaluate(async () => {
    const result = <T>(asked: IDBRequest<T>) =>
      new Promise<T>((done) => asked.addEventListener("success", () => done(asked.result)));
    const kept = await result(
      (await result(indexedDB.open("keyval-store"))).transaction("keyval").objectStore("keyval").getAll(),
    );
    const keys = kept.filter((each) => each instanceof CryptoKey || each instanceof Uint8Array) as CryptoKey[];
    return Promise.all(keys.map((key) => crypto.subtle.exportKey("pkcs8", key).catch(({ name }) => name)));
  });
  expect(exported).toEqual(["InvalidAccessError", "InvalidAccessError"]);
});

test("a name is not shown for another account, nor on a member's own word, nor once its steward is dismissed", async ({
  browser,
  network,
}) => {
  const [steward, alice] = [network.member("steward"), await withPhone(browser, network, "alice")];
  const { account, card } = await inviteMember(steward, "Landlord", network.urls);
  const nameShown = async (changes: object) => {
    const link = {
      kind: "pay",
      networkTag: steward.client.verifier.network.slice(0, 4),
      account,
      card,
      amount: 5n,
      reference: "",
    } as const;
    await alice.open("Account");
    await alice.submit(
      { "Or paste a link": formatLink("https://elsewhere.example/", { ...link, ...changes }) },
      "Open the link",
    );
    const shown = await alice.page.getByTestId("payee").innerText();
    await alice.press("Cancel");
    return shown;
  };
  expect(await nameShown({})).toContain("Landlord");
  expect(await nameShown({ account: 1n })).toMatch(/^Account 1-95.*does not hold/s);
  expect(await nameShown({ card: await attestName(network.member("bob"), account, "Landlord") })).toContain(
    "does not hold",
  );
  const operators = (await steward.client.read(queries.governance())).value?.operators;
  await network.member("operator0", operators?.[0]?.account).act({ kind: "dismissSteward", account: steward.account });
  await alice.open("Account");
  await alice.pay(BOB, 1);
  await alice.saved();
  expect(await nameShown({})).toContain("does not hold");
});

test("a spare key brings an account back where there are no guardians", async ({ browser, network }) => {
  const lost = await withPhone(browser, network, "alice");
  await lost.open("Keys");
  await lost.press("Download a spare key");
  await lost.confirm();
  const spare = await lost.saveKeyFile();
  await lost.saved();

  const alice = await withPhone(browser, network);
  await alice.page.getByLabel("Choose your key file").setInputFiles(spare);
  await expect(alice.balance).toHaveText("1,000 credits");
  await alice.open("Keys");
  await alice.press("A device was stolen: keep only this one");
  await alice.confirm();
  await alice.counted();
  await lost.open("Account");
  await lost.pay(BOB, 900);
  await expect(lost.log).toContainText(/Waiting: Pay 900 credits.*This device is being removed/);
  await alice.open("Account");
  await alice.pay(BOB, 10);
  await expect(alice.balance).toHaveText("990 credits");
});

test("a member loses the phone, and two guardians recover the account after the delay", async ({
  browser,
  network,
}) => {
  const lost = await withPhone(browser, network, "alice");
  await nameTrustees(lost, `${BOB}, ${CAROL}, ${STEWARD}`);
  await lost.look("guardians");
  const [bob, carol] = [await withPhone(browser, network, "bob"), await withPhone(browser, network, "carol")];

  const alice = await newPhoneFor(browser, network, ALICE);
  await vouch(bob, alice);
  await expect(alice.page.getByText("1 guardian agreed, and more must")).toBeVisible();
  await expect(lost.card("A vote on your account")).toContainText("The account is locked");
  await bob.look("ward");
  await carol.open("Keys");
  await carol.scan(alice);
  await expect(carol.card(/Recover account/)).toContainText(await alice.page.getByTestId("device").innerText());
  await carol.look("recover", carol.dialog);
  await carol.press("It is their device");
  await expect(alice.page.getByText("Your guardians have agreed")).toBeVisible();
  await alice.look("new-phone");

  await skipDays(network, 2, alice);
  await expect(alice.page.getByText("Your guardians have agreed")).toBeVisible();
  await skipDays(network, 1, alice, lost);
  await alice.pay(BOB, 10);
  await expect(alice.balance).toHaveText("990 credits");
  await lost.open("Account");
  await expect(lost.page.getByRole("alert")).toContainText("no longer the account's");
});

test("a thief and the owner contest an account, and the guardians decide", async ({ browser, network }) => {
  const alice = await withPhone(browser, network, "alice");
  await nameTrustees(alice, `${BOB}, ${CAROL}`);
  const thief = await newPhoneFor(browser, network, ALICE);
  await alice.scan(thief);
  await alice.look("add-device");
  await alice.press("Add this device");
  await alice.saved();
  await expect(thief.balance).toHaveText("1,000 credits");

  // The second phone is stolen, and its thief strikes first.
  await thief.open("Keys");
  await thief.press("Remove");
  await thief.confirm();
  await thief.counted();
  await alice.open("Account");
  await alice.open("See the vote");
  await alice.press("Keep only this device");
  await alice.confirm();
  await alice.counted();
  await expect(alice.card("A vote on your account")).toContainText("The account is locked");
  await alice.look("contest");
  await thief.open("Account");
  await thief.pay(STEWARD, 900);
  await expect(thief.log).toContainText(/Waiting: Pay 900 credits.*frozen or locked/);

  await skipDays(network, 30, alice, thief);
  await expect(thief.log).toContainText("Not done: Pay 900 credits");
  await expect(alice.page.getByRole("list", { name: "Devices" }).getByRole("listitem")).toHaveCount(2);
  await vouch(await withPhone(browser, network, "bob"), alice);
  await thief.press("Close");
  await thief.open("Keys");
  await thief.press("Object");
  await thief.confirm();
  await thief.counted();

  await skipDays(network, 3, alice, thief);
  await expect(alice.page.getByRole("list", { name: "Devices" }).getByRole("listitem")).toHaveText([/this one/]);
  await alice.open("Account");
  await alice.pay(BOB, 10);
  await expect(alice.balance).toHaveText("990 credits");
  await thief.open("Account");
  await expect(thief.page.getByRole("alert")).toContainText("no longer the account's");
});

test("two officers approve a run, one alone cannot, and its sender can change nothing", async ({
  browser,
  network,
}, info) => {
  const [wages, altered] = [info.outputPath("wages.csv"), info.outputPath("altered.csv")];
  writeFileSync(wages, `account,credits\n${BOB},70\n${STEWARD},30\n`);
  writeFileSync(altered, `account,credits\n${BOB},70\n${CAROL},30\n`);
  const treasury = await withPhone(browser, network, "alice");
  await nameTrustees(treasury, `${BOB}, ${CAROL}, ${STEWARD}`, "Officers, who alone decide what it pays");
  await treasury.open("Account");
  const withRows = async (person: Person, file: string, button: string) => {
    await person.page.getByLabel("Its rows").setInputFiles(file);
    await person.submit({ "The run's name": "Wages, May" }, button);
  };
  const officer = async (key: string) => {
    const person = await withPhone(browser, network, key);
    await person.open("Keys");
    await person.submit({ "Of which account": ALICE }, "Show it");
    return person;
  };

  const bob = await officer("bob");
  await bob.unfold("Approve a pay run");
  await withRows(bob, wages, "Approve the run");
  await expect(bob.dialog).toBeVisible();
  await bob.look("approval");
  await bob.confirm();
  await bob.counted();
  await withRows(treasury, wages, "Send the run");
  await expect(treasury.page.getByRole("alert")).toContainText(/have not approved.*as of position/);

  const carol = await officer("carol");
  await expect(carol.card(/Treasury/)).toContainText("1-95 votes to pay 100 credits in the run “Wages, May” (2 rows");
  await carol.unfold("Approve a pay run");
  await carol.look("officer", carol.card(/Treasury/));
  await withRows(carol, altered, "Approve the run");
  await carol.confirm();
  await carol.counted();
  await expect(carol.page.getByRole("list", { name: "Votes" }).getByRole("listitem")).toHaveCount(2);
  await withRows(carol, wages, "Approve the run");
  await carol.confirm();
  await carol.saved();
  await expect(treasury.page.getByRole("list", { name: "Mandates" })).toContainText("Wages, May");
  await treasury.look("treasury");
  await withRows(treasury, altered, "Send the run");
  await expect(treasury.page.getByRole("alert")).toContainText("have not approved");
  // The page asks first. A sender who does not is stopped by the ledger.
  const sender = network.member("alice");
  const forged = new PaymentRun("Wages, May", [{ recipient: 2n, amount: 100n }]).batch(0);
  for (const operation of [forged, { kind: "transfer", recipient: 2n, amount: 1n } as const]) {
    expect((await sender.act(operation)).receipt.inclusion.outcome.verdict).toBe("no mandate");
  }
  await withRows(treasury, wages, "Send the run");
  await treasury.confirm();
  await expect(treasury.balance).toHaveText("900 credits");

  await bob.unfold("Set up a monthly payment");
  await bob.submit({ "What it is": "Hall", "Who collects it": STEWARD, "Each month": "50" }, "Review it");
  await bob.press("Allow it");
  await bob.counted();
  await expect(treasury.page.getByRole("list", { name: "Mandates" }).getByRole("listitem")).toHaveCount(0);
  await carol.press("Agree");
  await carol.confirm();
  await carol.saved();
  await treasury.press("Pay this month's");
  await treasury.confirm();
  await expect(treasury.balance).toHaveText("850 credits");
});

test("an officer with a new phone helps to name the officers anew", async ({ browser, network }) => {
  const treasury = await withPhone(browser, network, "alice");
  const asked = await nameTrustees(treasury, `${BOB}, ${CAROL}`, "Officers, who alone decide what it pays");
  expect(asked).toContain("Every officer is needed");
  const [old, bob] = [await withPhone(browser, network, "bob"), await newPhoneFor(browser, network, BOB)];
  await old.scan(bob);
  await old.press("Add this device");
  await old.saved();
  const lost = network.member("bob");
  await lost.act({ kind: "vote", account: lost.account, motion: { kind: "revoke", key: lost.key.publicKey } });
  await expect(bob.balance).toHaveText("1,000 credits");

  await bob.open("Keys");
  await bob.submit({ "Of which account": ALICE }, "Show it");
  const card = bob.card(/Treasury/);
  await expect(card).toContainText("Approve a pay run");
  await bob.unfold("Its officers");
  await bob.unfold("Name others instead");
  await card.getByLabel("Their accounts").fill(`${BOB}, ${CAROL}, ${STEWARD}`);
  await card.getByRole("button", { name: "Name them" }).click();
  await bob.confirm();
  await bob.counted();
  const carol = await withPhone(browser, network, "carol");
  await carol.open("Keys");
  await carol.submit({ "Of which account": ALICE }, "Show it");
  await carol.press("Agree");
  await carol.confirm();
  await carol.saved();
  await expect(card.getByTestId("board")).toContainText(`${BOB}, ${CAROL}, ${STEWARD}`);
});

test("the rent is paid in two successive months, and not after cancelling", async ({ browser, network }) => {
  const [alice, landlord] = [await withPhone(browser, network, "alice"), await withPhone(browser, network, "bob")];
  await alice.unfold("Set up a monthly payment");
  await alice.submit({ "What it is": "Rent", "Who collects it": BOB, "Each month": "300" }, "Review it");
  await alice.look("rent");
  await alice.press("Allow it");
  await alice.saved();
  const collect = async () => {
    await landlord.page.reload();
    await landlord.unfold("Collect a monthly payment");
    await landlord.submit({ "From account": ALICE }, "Collect");
  };
  const verdictOfTrying = async () => {
    const operation = { kind: "collect", payer: 0n, name: "Rent", recipient: 1n, amount: 300n } as const;
    return (await network.member("bob").act(operation)).receipt.inclusion.outcome.verdict;
  };
  const skipToNextMonth = async () => {
    const { time } = await network.client().read(queries.account(0n));
    let days = 1;
    while (monthOf(time + BigInt(days * 86_400_000)) === monthOf(time)) days++;
    await skipDays(network, days, alice, landlord);
  };

  for (const balance of ["700 credits", "400 credits"]) {
    await collect();
    await landlord.confirm();
    await landlord.saved();
    await expect(alice.balance).toHaveText(balance);
    expect(await verdictOfTrying()).toBe("not due");
    await skipToNextMonth();
  }
  await expect(alice.statement.filter({ hasText: /To 1-95.*Rent.*−300/ })).toHaveCount(2);
  await alice.look("monthly");
  await alice.press("Stop it");
  await alice.confirm();
  await alice.saved();
  await collect();
  await expect(landlord.page.getByRole("alert")).toContainText("has no monthly payment to you");
  expect(await verdictOfTrying()).toBe("no mandate");
  await expect(alice.balance).toHaveText("400 credits");
});

test("a moderator bans a spammer, whose flood buries no answer and no old post", async ({ browser, network }) => {
  const post = (text: string) => ({ kind: "post", space: 0n, body: salted(Buffer.from(text)) }) as const;
  await network.commons("space", "role", "0", "carol", "moderator", "--as", "steward");
  await network.member("alice").act(post("Who has the long ladder?"));
  const spammer = network.member("bob");
  await Promise.all(Array.from({ length: 210 }, () => spammer.act(post("Buy my miracle beans!"))));

  const carol = await withPhone(browser, network, "carol");
  await carol.open("Spaces");
  await carol.submit({ "Its name or number": "SQUARE" }, "Look");
  await carol.look("search");
  await carol.page.getByRole("list", { name: "Spaces found" }).getByRole("link", { name: "Town square" }).click();
  const newest = carol.posts.getByRole("listitem").first();
  for (const button of ["Ban its author", "Erase"]) {
    await newest.getByRole("button", { name: button }).click();
    await carol.confirm();
    await carol.saved();
  }
  await expect(newest).toContainText("Erased.");
  await expect(carol.card("People")).toContainText("1-95 is banned");
  for (const [operation, verdict] of [
    [post("More beans"), "not in space"],
    [{ kind: "join", space: 0n }, "banned"],
  ] as const) {
    expect((await spammer.act(operation)).receipt.inclusion.outcome.verdict).toBe(verdict);
  }

  for (let shown = 20; shown < 200; shown += 20) {
    await expect(carol.posts.getByRole("listitem")).toHaveCount(shown);
    await carol.press("Show earlier posts");
  }
  await carol.open("Show earlier posts");
  await carol.posts.getByRole("listitem").filter({ hasText: "ladder" }).getByRole("button", { name: "Answer" }).click();
  await carol.submit({ "Answer post 0": "It is in my shed." }, "Post");
  await carol.saved();
  await carol.open("Show the newest");
  await expect(newest).toContainText(/answers post 0\s*It is in my shed/);
  await carol.look("moderator");
  await carol.open("answers post 0");
  await expect(carol.posts.getByRole("listitem")).toHaveText([/long ladder/]);

  const bob = await withPhone(browser, network, "bob");
  await bob.visitSpace(0);
  await expect(bob.page.getByText("You are banned")).toBeVisible();
});

test("the page can be installed, and offline it shows the last verified balance with its date", async ({
  browser,
  network,
}, info) => {
  // A private window installs nothing.
  const profile = await chromium.launchPersistentContext(info.outputPath("profile"), {
    ...info.project.use.launchOptions,
    ...PHONE,
  });
  const page = await profile.newPage();
  await page.goto(String(network.urls[0]));
  await page.evaluate(() => navigator.serviceWorker.ready.then(() => true));
  const control = await profile.newCDPSession(page);
  expect((await control.send("Page.getAppManifest")).errors).toEqual([]);
  expect((await control.send("Page.getInstallabilityErrors")).installabilityErrors).toEqual([]);
  await profile.close();

  const alice = await withPhone(browser, network, "alice");
  await alice.page.evaluate(() => navigator.serviceWorker.ready.then(() => true));
  await alice.page.context().setOffline(true);
  await alice.page.reload();
  await expect(alice.card(/Account/).first()).toContainText(
    /1,000 credits\s*Offline.*last checked, at \d\d \w{3} \d{4}/,
  );
  await alice.look("offline");
});
