import { expect } from "@playwright/test";
import { formatLink, inviteMember } from "../src/index.ts";
import { Crowd } from "./crowd.ts";
import { test } from "./network.ts";
import { Person } from "./person.ts";
import { forgeries, Relay } from "./relay.ts";

test("with only a liar to ask, nothing is shown as saved and no balance is believed", async ({ browser, network }) => {
  const liar = await Relay.before(network.urls[0]);
  const alice = await Person.arrive(browser, network, { key: "alice", nodes: [liar.url] });
  liar.conduct = { forge: forgeries.otherPosition };
  await alice.pay("1-95", 10);

  for (const forge of [forgeries.otherPosition, forgeries.otherVerdict, forgeries.falseRefusal]) {
    liar.conduct = { forge };
    const liesBefore = liar.forged.length;
    await expect.poll(() => liar.forged.length).toBeGreaterThan(liesBefore + 1);
    await expect(alice.log).toContainText("Waiting: Pay 10 credits");
    await expect(alice.log).not.toContainText(/Saved|Refused/);
  }
  liar.conduct = { forge: forgeries.riches };
  await expect(alice.log).toContainText("Saved: Pay 10 credits");
  await expect(alice.page.getByText("No node is answering")).toBeVisible();
  await expect(alice.balance).toHaveText("990 credits");
});

test("without two thirds a payment waits, outlives a reload, and is then made once", async ({ browser, network }) => {
  const alice = await Person.arrive(browser, network, { key: "alice" });
  network.signal(2, "SIGSTOP");
  network.signal(3, "SIGSTOP");
  await alice.pay("1-95", 10);
  await expect(alice.log).toContainText(/Waiting: Pay 10 credits.*The node at .* Do not do it again/);

  await alice.pay("1-95", 10);
  await expect(alice.page.getByRole("alert")).toContainText("the very same already");

  await alice.page.reload();
  await expect(alice.log).toContainText("Waiting: Pay 10 credits");
  network.signal(2, "SIGCONT");

  await expect(alice.log).toContainText("Saved: Pay 10 credits");
  await expect(alice.balance).toHaveText("990 credits");
  await expect(alice.statement).toHaveCount(1);
});

test("a payment that is being signed offers no way to cancel it", async ({ browser, network }) => {
  const alice = await Person.arrive(browser, network, { key: "alice" });
  await alice.submit({ "To account": "1-95", Credits: "10" }, "Review");
  const cancel = alice.page.getByRole("button", { name: "Cancel" });
  await expect(cancel).toBeVisible();
  for (const node of [0, 1, 2, 3]) network.signal(node, "SIGSTOP");
  await alice.press("Pay now");
  await expect(alice.page.getByRole("button", { name: "Pay now" })).toHaveAttribute("aria-busy", "true");
  expect(await cancel.count()).toBe(0);
  for (const node of [0, 1, 2, 3]) network.signal(node, "SIGCONT");
});

test("a device whose clock is a day ahead is told that answers seem old, and pays all the same", async ({
  browser,
  network,
}) => {
  const alice = await Person.arrive(browser, network, { key: "alice" });
  await alice.page.addInitScript("{ const real = Date.now; Date.now = () => real() + 24.5 * 3600e3 }");
  await alice.page.reload();
  await expect(alice.page.getByText(/the newest is 24 hours old.*clock is ahead/)).toBeVisible();
  await expect(alice.page.getByText("Out of date: 24 hours old")).toBeVisible();

  await alice.pay("1-95", 10);
  await expect(alice.log).toContainText("Saved: Pay 10 credits");
  await expect(alice.balance).toHaveText("990 credits");
});

test("the network page shows famous witnesses, the wait and who is missing, though one node sends nonsense", async ({
  browser,
  network,
}) => {
  const { page } = await Person.arrive(browser, network);
  const nonsense = { json: { seats: 7, events: null }, headers: { "access-control-allow-origin": "*" } };
  await page.route(`${network.urls[0]}/v1/graph*`, (route) => route.fulfill(nonsense));
  await page.getByRole("link", { name: "Network" }).click();
  await expect(page.getByText("4 of 4")).toBeVisible();
  await expect(page.locator(".graph .famous").first()).toBeAttached();
  const crowd = await Crowd.gather(network);
  await expect(page.getByText(/^\d+\.\d\d s$/)).toBeVisible();

  network.signal(3, "SIGKILL");

  await expect(page.getByRole("button", { name: "Node 3" })).toContainText("not connected");
  await expect(page.getByText("3 of 4")).toBeVisible();
  await expect(page.getByText(/Late or missing signatures.*node 3/)).toBeVisible();
  await crowd.audit();
});

test("a network page that was left alone says how old its picture is, until it is touched", async ({
  browser,
  network,
}) => {
  const { page } = await Person.arrive(browser, network);
  await page.getByRole("link", { name: "Network" }).click();
  const seat = page.getByRole("button", { name: "Node 3" });
  await expect(seat).toContainText("keeps up");
  await page.evaluate("{ const now = performance.now.bind(performance); performance.now = () => now() + 3600e3 }");
  // Its last look for half an hour.
  await page.waitForTimeout(3_000);

  network.signal(3, "SIGKILL");

  await expect(seat).not.toContainText("keeps up");
  await expect(page.getByText(/This is how it was \d+ seconds ago/)).toBeVisible();
  await page.getByRole("heading", { name: "Commons Ledger" }).click();
  await expect(seat).toContainText("not connected");
  await expect(page.getByText("This is how it was")).toBeHidden();
});

test("joining without two thirds says that it waits, and ends when they are back", async ({ browser, network }) => {
  const invitation = await inviteMember(network.member("steward"), "Dana", network.urls);
  await network.settle();
  for (const node of [2, 3]) network.signal(node, "SIGSTOP");
  const dana = await Person.follow(browser, formatLink(`${network.urls[0]}/`, invitation), {});
  await dana.saveKeyFile();
  await expect(dana.page.getByText("nodes have not agreed on it yet")).toBeVisible();
  network.signal(2, "SIGCONT");
  await expect(dana.balance).toHaveText("0 credits");
});

test.describe("with a seat to spare", () => {
  test.use({ seats: 5 });

  test("the network page shows who was suspended, and a member carries on", async ({ browser, network }) => {
    const alice = await Person.arrive(browser, network, { key: "alice" });
    await alice.open("Network");
    await expect(alice.page.getByText("No node has been suspended")).toBeVisible();

    // It forges only among the actions that it carries.
    const crowd = await Crowd.gather(network);
    await network.corrupt(4);

    await expect(alice.page.getByText(/Node 4 was proved to lie .* and is suspended/)).toBeVisible();
    await expect(alice.page.getByText("4 of 4")).toBeVisible();
    await alice.open("Account");
    await alice.pay("1-95", 10);
    await expect(alice.log).toContainText("Saved: Pay 10 credits");
    await crowd.audit();
  });
});
