/** A tab that was left open with an earlier key must spoil nothing of the key that has taken its place. */
import { expect, type Page } from "@playwright/test";
import { Action, actionId, queries, toHex } from "../src/index.ts";
import { test } from "./network.ts";
import { Person } from "./person.ts";

test("a tab that hangs while it signs does not pay what another has paid meanwhile", async ({ browser, network }) => {
  const { page } = await Person.arrive(browser, network, { key: "alice", serviceWorkers: "block" });
  const other = await page.context().newPage();
  await other.goto(page.url());
  for (const tab of [page, other]) {
    await tab.getByLabel("To account").fill("1-95");
    await tab.getByLabel("Credits", { exact: true }).fill("10");
    await tab.getByRole("button", { name: "Review" }).click();
    await expect(tab.getByRole("button", { name: "Pay now" })).toBeVisible();
  }
  let wake = () => {};
  const woken = new Promise<void>((resolve) => {
    wake = resolve;
  });
  await page.route(/v1\/batch/, (route) => woken.then(() => route.continue()));
  await page.getByRole("button", { name: "Pay now" }).click();
  await other.getByRole("button", { name: "Pay now" }).click();
  await expect(other.getByRole("log")).toContainText("Saved");

  wake();

  await expect(page.getByRole("alert")).toContainText("the very same");
});

/** Holds the tab's questions back until the function that it gives is called. */
async function hang(tab: Page): Promise<() => void> {
  let wake = () => {};
  const woken = new Promise<void>((resolve) => {
    wake = resolve;
  });
  await tab.route(/v1\/batch/, (route) => woken.then(() => route.continue()));
  return wake;
}

/** One look reads its own name, and the two under which earlier pages filed it. */
const NAMES_OF_A_PAYMENT = 3;

test("nor do two tabs without locks that look for an equal payment at one moment", async ({ browser, network }) => {
  const { page } = await Person.arrive(browser, network, { key: "alice", serviceWorkers: "block" });
  // As on a page that is served without HTTPS. Each look at the payments that were made can be held up.
  await page.context().addInitScript(`
    delete Navigator.prototype.locks;
    window.looks = 0;
    const get = IDBObjectStore.prototype.get;
    IDBObjectStore.prototype.get = function (key) {
      if (this.transaction.db.name === "commons-files") looks++;
      return get.call(this, key);
    };`);
  const tabs = [page, await page.context().newPage()] as const;
  const looksOf = (tab: Page) => tab.evaluate<number>("looks");
  const beginToPay = async (tab: Page, credits: string) => {
    await tab.getByLabel("To account").fill("1-95");
    await tab.getByLabel("Credits", { exact: true }).fill(credits);
    await tab.getByRole("button", { name: "Review" }).click();
    await expect(tab.getByRole("button", { name: "Pay now" })).toBeVisible();
    const [wake, before] = [await hang(tab), await looksOf(tab)];
    await tab.getByRole("button", { name: "Pay now" }).click();
    await expect.poll(() => looksOf(tab)).toBe(before + NAMES_OF_A_PAYMENT);
    return wake;
  };
  await page.reload();
  await tabs[1].goto(page.url());

  // A tab that has signed in vain is a number ahead. With one number, the ledger would take only one of the two.
  const wakeLate = await beginToPay(page, "1");
  (await beginToPay(tabs[1], "1"))();
  await expect(tabs[1].getByRole("log")).toContainText("Saved");
  await tabs[1].getByRole("log").getByRole("button", { name: "Close" }).click();
  wakeLate();
  await expect(page.getByRole("alert")).toContainText("the very same");
  await page.getByRole("button", { name: "Cancel" }).click();

  const wakes = [await beginToPay(page, "10"), await beginToPay(tabs[1], "10")];
  await page.evaluate(`new Promise((held) => {
    indexedDB.open("commons-files").onsuccess = ({ target }) => {
      const store = target.result.transaction("facts", "readwrite").objectStore("facts");
      const hold = () => { held(); if (!window.isLetGo) store.count().onsuccess = hold; };
      store.count().onsuccess = hold;
    };
  })`);
  for (const [index, tab] of tabs.entries()) {
    const before = await looksOf(tab);
    wakes[index]?.();
    await expect.poll(() => looksOf(tab)).toBe(before + 1);
  }
  await page.evaluate("window.isLetGo = true");

  for (const tab of tabs) await expect(tab.getByText(/Saved|the very same/).first()).toBeVisible();
  const balance = async () => (await network.member("alice").client.read(queries.account(0n))).value?.balance;
  await expect.poll(balance).toBe(989n);
  expect(await Promise.all(tabs.map((tab) => tab.getByRole("alert").count()))).toContain(1);
});

test("a tab that was left open does not throw away a key that it has never seen", async ({ browser, network }) => {
  // Dana first tries "Have an account already?", and leaves that tab open.
  const dana = await Person.arrive(browser, network);
  await dana.submit({ "Your account": "1-95" }, "Use this device");
  await dana.saveKeyFile();
  await expect(dana.page.getByTestId("device")).toBeVisible();
  const forgotten = await dana.page.context().newPage();
  await forgotten.goto(String(network.urls[0]));
  await expect(forgotten.getByTestId("device")).toBeVisible();

  // In the other she starts again, is enrolled with a new key, and is paid.
  await dana.press("Start again");
  await dana.confirm();
  await dana.makeKey();
  await network.commons("enrol", await dana.page.getByTestId("enrolment-code").innerText(), "--as", "steward");
  await network.commons("pay", await dana.page.getByTestId("account").innerText(), "500", "--as", "alice");
  await expect(dana.balance).toHaveText("500 credits");

  // She comes across the old tab, which still shows the code of the first key, and gives that up too.
  await forgotten.getByRole("button", { name: "Start again" }).click();
  await forgotten.getByRole("button", { name: "Throw it away" }).click();
  await expect(forgotten.getByTestId("device")).toBeHidden();
  await dana.page.reload();
  await expect(dana.balance).toHaveText("500 credits");
});

test("a statement holds no line of the account that this browser had before", async ({ browser, network }) => {
  await network.commons("pay", "bob", "7", "--as", "carol");
  const person = await Person.arrive(browser, network, { key: "alice" });
  const forgotten = await person.page.context().newPage();
  await forgotten.goto(String(network.urls[0]));
  await expect(forgotten.getByTestId("balance")).toHaveText("1,000 credits");

  await person.open("Settings");
  await person.press("Remove it from this browser");
  await person.confirm();
  await expect(person.page.getByText("Your key", { exact: true })).toBeHidden();
  await person.open("Account");
  await person.page.getByLabel("Choose your key file").setInputFiles(network.keyFile("bob"));
  await expect(person.statement).toHaveText([/From 2-92.*\+7/]);

  await network.commons("pay", "alice", "500", "--as", "steward");
  await forgotten.getByRole("heading", { name: "Commons Ledger" }).click();
  await expect(forgotten.getByText("From 3-89")).toBeVisible();
  await forgotten.close();
  await person.page.reload();
  await expect(person.balance).toHaveText("1,007 credits");

  await expect(person.statement).toHaveText([/From 2-92.*\+7/]);
});

test("a payment that an earlier page left waiting is taken up", async ({ browser, network }) => {
  const alice = await Person.arrive(browser, network, { key: "alice" });
  const action = await network.member("alice").sign({ kind: "transfer", recipient: 1n, amount: 100n });
  await alice.page.evaluate(
    async ({ member, id, hex }) => {
      for (const name of Object.keys(localStorage))
        if (/member\/[0-9a-f]{64}/.test(name)) localStorage.removeItem(name);
      localStorage.setItem(`${member}/account`, "0");
      localStorage.setItem(`${member}/outbox/${id}`, hex);
      const { result } = await new Promise<IDBOpenDBRequest>((opened) => {
        const request = indexedDB.open("commons-shelf");
        request.onsuccess = () => opened(request);
      });
      const clearing = result.transaction("facts", "readwrite");
      clearing.objectStore("facts").clear();
      await new Promise((cleared) => clearing.addEventListener("complete", cleared));
    },
    { member: `commons/${network.id}/member`, id: toHex(actionId(action)), hex: toHex(Action.encode(action)) },
  );
  await alice.page.reload();
  await expect(alice.log).toContainText("Saved: Pay 100 credits");
  await expect(alice.balance).toHaveText("900 credits");
});
