/** A new member's first day, under load: when all is well, when their node dies, and when it lies. */
import { type Browser, expect } from "@playwright/test";
import { parseAccountName } from "../src/index.ts";
import { Crowd } from "./crowd.ts";
import { type Network, test } from "./network.ts";
import { Person } from "./person.ts";
import { forgeries, Relay } from "./relay.ts";

async function firstDay(browser: Browser, network: Network, nodes?: string[]): Promise<Person> {
  const crowd = await Crowd.gather(network);
  const dana = await Person.arrive(browser, network, { nodes });
  await dana.makeKey();

  const steward = await Person.arrive(browser, network, { key: "steward" });
  await steward.submit({ "Their code": await dana.page.getByTestId("enrolment-code").innerText() }, "Enrol");
  await steward.confirm();
  await expect(dana.balance).toHaveText("0 credits");
  const account = await dana.page.getByTestId("account").innerText();
  await expect(steward.log).toContainText(`Their account is ${account}`);
  await steward.page.close();

  await network.commons("pay", account, "100", "--as", "alice");
  await expect(dana.balance).toHaveText("100 credits");
  await dana.pay("1-95", 30);
  await expect(dana.log).toContainText("Saved: Pay 30 credits to 1-95");
  await expect(dana.balance).toHaveText("70 credits");
  await expect(dana.statement).toHaveText([/To 1-95.*−30/, /From 0-98.*\+100/]);
  const receipt = await dana.download(/Download receipt/);

  await dana.visitSpace(0);
  await dana.press("Join");
  await dana.submit({ "Write a post": "Hello, everyone" }, "Post");
  await expect(dana.log).toContainText("Saved: Post to space 0");
  await expect(dana.posts).toContainText("Hello, everyone");

  await expect(await dana.check(receipt)).toContainText(/Valid: this was done.*Pay 30 credits to 1-95/);
  expect(await network.commons("verify", receipt)).toContain(`${account} pays 30 credits to 1-95: done`);
  const danas = (await crowd.audit()).filter(({ action }) => action.signer === parseAccountName(account));
  expect(danas.map(({ action }) => action.operation.kind)).toEqual(["transfer", "join", "post"]);
  return dana;
}

test("a new member is enrolled, is paid, pays, posts and checks a receipt", { tag: "@firefox" }, async ({
  browser,
  network,
}) => {
  const dana = await firstDay(browser, network);
  await expect(dana.page.getByText("failed their checks")).toBeHidden();
});

test("the same when their node is killed with their payment in its hands", async ({ browser, network }) => {
  // The page may have moved to any node by then, so it is whichever is first handed an action.
  const relays = await Promise.all(network.urls.map(Relay.before));
  let victim: number | undefined;
  relays.forEach((relay, node) => {
    relay.conduct = {
      onAction() {
        if (victim === undefined) setTimeout(() => network.signal(node, "SIGKILL"), 30);
        victim ??= node;
        return node !== victim;
      },
    };
  });
  await firstDay(
    browser,
    network,
    relays.map(({ url }) => url),
  );
  expect(victim).toBeDefined();
  await expect(fetch(String(network.urls[Number(victim)]))).rejects.toThrow();
});

test("the same when their node forges its answers", async ({ browser, network }) => {
  const [own, other] = [await Relay.before(network.urls[0]), await Relay.before(network.urls[1])];
  own.conduct = { forge: (reply) => forgeries.riches(forgeries.otherVerdict(reply)) };
  // The page would soon stop asking the liar, so the honest node loses each action's first answer.
  const seen = new Set<string>();
  other.conduct = { onAction: (action) => seen.has(action) || !seen.add(action) };

  const dana = await firstDay(browser, network, [own.url, other.url]);

  expect(own.forged).toContain("value");
  expect(own.forged.filter((kind) => kind === "receipt").length).toBeGreaterThanOrEqual(3);
  await expect(dana.page.getByText(`Answers from ${new URL(own.url).host} failed their checks`)).toBeVisible();
});
