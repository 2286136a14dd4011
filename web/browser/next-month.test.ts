/** What keeps a rent from being paid twice must hold in the next month too. */
import { expect } from "@playwright/test";
import { test as base } from "./network.ts";
import { Town } from "./town.ts";

/** Each moves its network's clock, so it can share that with no other test. */
const test = base.extend<{ town: Town }>({
  town: async ({ network, browser }, use) => {
    await network.decide({ kind: "issue", recipient: network.member("steward").account, amount: 1_000_000n });
    await use(new Town(network, browser));
  },
});
test.use({ isPrivate: true });

const today = new Date();
const DAYS_TO_THE_NEXT_TENTH = Math.round(
  (Date.UTC(today.getUTCFullYear(), today.getUTCMonth() + 1, 10) - today.getTime()) / 86_400_000,
);

test("a request with a rent's terms is not paid again in the next month", async ({ town }) => {
  const [ann, landlord] = [await town.enrol(), await town.enrol()];
  const terms = { name: "Rent", recipient: landlord.account, amount: 50n, nextMonth: 0n };
  await ann.votes({ kind: "grant", mandate: { kind: "monthly", key: ann.key.publicKey, ...terms } });
  const [anns, landlords] = [await ann.phone(), await landlord.phone()];
  await landlords.submit({ "How much": "50", "What for": "Rent" }, "Make a request");
  const request = await landlords.link("Your request's link");
  await anns.paste(request);
  await anns.press("Pay now");
  await anns.saved();

  await anns.returnAfter(await town.network.skipDays(DAYS_TO_THE_NEXT_TENTH));
  await anns.paste(request);
  await expect(anns.card("Pay").first()).toContainText("Already paid");
});

test("paying an earlier month warns of what may have paid it by hand", async ({ town }) => {
  const [ann, landlord] = [await town.enrol(), await town.enrol()];
  await ann.does({ kind: "transfer", recipient: landlord.account, amount: 50n, reference: "Flat 3" });
  const terms = { name: "Rent", recipient: landlord.account, amount: 50n, nextMonth: 0n };
  await ann.votes({ kind: "grant", mandate: { kind: "monthly", key: ann.key.publicKey, ...terms } });
  const anns = await ann.phone();

  await anns.returnAfter(await town.network.skipDays(DAYS_TO_THE_NEXT_TENTH));
  const month = anns.page.getByRole("list", { name: "You owe" }).getByRole("listitem").first();
  await month.getByText("What you can do").click();
  await month.getByRole("button", { name: "Pay it" }).click();
  await expect(anns.dialog).toContainText(/this pays it a second time.*Pay once more/);
});
