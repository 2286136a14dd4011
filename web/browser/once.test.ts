/** A payment that has a name is paid once, from any device. Any other repeat gets a warning. */
import { expect } from "@playwright/test";
import { monthWords } from "../page/words.ts";
import { type Debt, debtOfLink, type LinkOf, PaymentRun, parseLink, paymentOf, payRun } from "../src/index.ts";
import { test, thisMonth } from "./town.ts";

test("a request that is paid says so on a second device, and is not paid again from a review that was left open", {
  tag: "@firefox",
}, async ({ town }) => {
  const [ann, baker] = [await town.enrol(), await (await town.enrol()).phone()];
  await baker.submit({ "How much": "12", "What for": "Invoice 7" }, "Make a request");
  const request = await baker.link("Your request's link");
  const [second, first] = [await (await ann.addsDevice()).phone(), await ann.phone()];
  await second.paste(request);
  await expect(second.page.getByRole("button", { name: "Pay now" })).toBeVisible();
  await first.paste(request);
  await first.press("Pay now");
  await first.saved();
  await town.network.settle();

  await second.press("Pay now");
  await expect(second.log).toContainText(/Refused.*paid already/);
  await second.press("Close");
  await second.paste(request);
  await expect(second.card("Pay")).toContainText("Already paid");
  await second.press("Pay it a second time");
  await second.press("Pay once more");
  await expect(second.balance).toHaveText("976 credits");
});

test("a new link on the terms of a paid one is paid once, from two devices", async ({ town }) => {
  const [bob, erins] = [await town.enrol(), await (await town.enrol()).phone()];
  const [laptop, phone] = [await (await bob.addsDevice()).phone(), await bob.phone()];
  const newLink = async () => {
    await erins.submit({ "How much": "12", "What for": "Eggs" }, "Make a request");
    const link = await erins.link("Your request's link");
    await erins.press("Done");
    return link;
  };
  await phone.paste(await newLink());
  await phone.press("Pay now");
  await phone.saved();
  await town.network.settle();
  // Links are dated by the second.
  await erins.page.waitForTimeout(1_000);

  const link = await newLink();
  for (const device of [phone, laptop]) {
    await device.paste(link);
    await expect(device.dialog).toContainText("12 credits");
  }
  await phone.confirm();
  await phone.saved();
  await town.network.settle();
  await laptop.confirm();
  await expect(laptop.log).toContainText(/Refused.*paid already/);
  await laptop.paste(link);
  await expect(laptop.card("Pay")).toContainText("Already paid");
  expect((await bob.state())?.balance).toBe(976n);
});

test("a link that was taken for a month of rent says so when it is opened again", async ({ town }) => {
  const [ann, landlord] = [await town.enrol(), await town.enrol()];
  await ann.rentsFrom(landlord, "Rent", 50n);
  const link = (await town.network.commons("link", "request", landlord.number, "50", "--reference", "Flat 3")).trim();
  const anns = await ann.phone();
  await anns.paste(link);
  await anns.dialog.getByLabel(`“Rent” for ${monthWords(thisMonth())}`).check();
  await expect(anns.dialog.locator(".notice")).toHaveCount(0);
  await anns.confirm();
  await anns.saved();

  await anns.paste(link);
  await expect(anns.dialog).toContainText("Since this link was made, you have paid them as much");
});

test("a request that is paid by hand while its dialog is open is not paid again", async ({ town }) => {
  const [bob, erin] = [await town.enrol(), await town.enrol()];
  const link = await town.network.commons("link", "request", erin.number, "12", "--reference", "Eggs");
  const [laptop, phone] = [await (await bob.addsDevice()).phone(), await bob.phone()];
  await laptop.paste(link.trim());
  await expect(laptop.dialog).toContainText("12 credits");
  await phone.submit({ "To account": erin.number, Credits: "12", Reference: "eggs" }, "Review");
  await phone.confirm();
  await phone.saved();
  await town.network.settle();

  await laptop.confirm();
  await expect(laptop.dialog).toContainText("the very same has been paid meanwhile");
  expect((await bob.state())?.balance).toBe(988n);
});

for (const paysTheLink of [true, false]) {
  test(`a payment ${paysTheLink ? "of a link" : "by hand"} is not made too, whenever the other lands once it is confirmed`, async ({
    town,
  }) => {
    const [bob, erin] = [await town.enrol(), await town.enrol()];
    const laptop = await (await bob.addsDevice()).phone();
    for (let turn = 1, wasSigned = false; !wasSigned; turn++) {
      const [reference, amount] = [`No. ${turn}`, BigInt(turn)];
      const link = (
        await town.network.commons("link", "request", erin.number, `${amount}`, "--reference", reference)
      ).trim();
      const debt = debtOfLink(parseLink(link) as LinkOf<"pay">) as Debt;
      const before = (await bob.state())?.balance as bigint;
      await laptop.page.getByLabel("Do not seal it").check();
      if (paysTheLink) await laptop.paste(link);
      else await laptop.submit({ "To account": erin.number, Credits: `${amount}`, Reference: reference }, "Review");
      await expect(laptop.dialog).toContainText("Pay now");
      // What was paid in the link's own second counts as paid before it.
      await laptop.page.waitForTimeout(1_000);

      const byHand = { kind: "transfer", recipient: erin.account, amount, reference } as const;
      let [left, landed] = [turn, Promise.resolve(0n)];
      await laptop.page.route(/v1\/batch/, async (route) => {
        const isTheAction = Boolean(route.request().postDataBuffer()?.includes(reference));
        if (left > 0 && (--left === 0 || isTheAction)) {
          [left, wasSigned] = [0, isTheAction];
          landed = bob.does(paysTheLink ? byHand : paymentOf(bob.account, debt, 0n, amount));
        }
        await landed;
        await route.continue().catch(() => {});
      });
      await laptop.confirm();
      await expect(laptop.page.locator("body")).toContainText(/paid meanwhile|Not done|Saved/);
      await town.network.settle();
      expect((await bob.state())?.balance, `before request ${turn}`).toBe(before - amount);
      if (await laptop.log.getByText("Not done").isVisible()) await laptop.press("Close");
      await laptop.page.unrouteAll();
      await laptop.page.goto(String(town.network.urls[0]));
      await expect(laptop.balance).toContainText("credits");
    }
  });
}

test("officers hear that a run's rows were paid under another name, and that a row stands twice", async ({ town }) => {
  const [treasury, worker, other, ann] = [
    await town.enrol(),
    await town.enrol(),
    await town.enrol(),
    await town.enrol(),
  ];
  await payRun(treasury, new PaymentRun("Wages Jan", [{ recipient: worker.account, amount: 70n }]));
  await treasury.names([ann, other], 0n);
  const anns = await ann.phone();
  await anns.open("Keys");
  await anns.submit({ "Of which account": treasury.number }, "Show it");
  await anns.unfold("Approve a pay run");
  const rows = `account,credits\n${worker.number},70\n${other.number},30\n${other.number},30\n`;
  await anns.submitRun("Wages January", rows, "Approve the run");

  await expect(anns.dialog).toContainText(/1 row may have been paid before.*Row 1, 70 credits.*as “Wages Jan”/);
  await expect(anns.dialog).toContainText(/1 row would pay the same twice.*Row 3, 30 credits.*same as row 2/);
  await anns.look("repeats");
});

test("stopping a rent leaves this month owed, and says so first", async ({ town }) => {
  const [ann, landlord] = [await town.enrol(), await town.enrol()];
  await ann.rentsFrom(landlord, "Rent", 300n);
  const anns = await ann.phone();
  await anns.press("Stop it");
  await expect(anns.dialog).toContainText(`300 credits for ${monthWords(thisMonth())} stays owed`);
  await anns.confirm();
  await anns.saved();

  await expect(anns.mandates).toHaveCount(0);
  await expect(anns.page.getByRole("list", { name: "You owe" })).toContainText("300 credits left");
});

test("an equal payment from another device gets a warning, however its reference is spelt", async ({ town }) => {
  const [ann, ben] = [await town.enrol(), await town.enrol()];
  await ann.does({ kind: "transfer", recipient: ben.account, amount: 5n, reference: "Two loaves" });
  const phone = await (await ann.addsDevice()).phone();
  await phone.submit({ "To account": ben.number, Credits: "5", Reference: "two  LOAVES" }, "Review");
  await expect(phone.card("Pay").first()).toContainText("You have paid the very same already");
});

test("a run is paid once, however its name is capitalised, and officers see whom it pays", { tag: "@firefox" }, async ({
  town,
}) => {
  const [treasury, worker, ...officers] = [
    await town.enrol(),
    await town.enrol(),
    await town.enrol(),
    await town.enrol(),
  ];
  await treasury.names(officers, 0n);
  const rows = `account,credits\n${worker.number},70\n`;
  const [first, second, sender] = [await officers[0].phone(), await officers[1].phone(), await treasury.phone()];
  for (const [officer, name] of [
    [first, "Wages, January"],
    [second, "WAGES,January"],
  ] as const) {
    await officer.open("Keys");
    await officer.submit({ "Of which account": treasury.number }, "Show it");
    await officer.unfold("Approve a pay run");
    await officer.submitRun(name, rows, "Approve the run");
    await expect.soft(officer.dialog).toContainText(new RegExp(`holds 1,000 credits.*${worker.number}\\s*70`));
    await officer.confirm();
    await (officer === first ? officer.counted() : officer.saved());
  }
  await town.network.settle();
  await sender.submitRun("Wages, January", rows, "Send the run");
  await sender.confirm();
  await expect(sender.balance).toHaveText("930 credits");
  await town.network.settle();

  await first.submitRun("wages, january", rows, "Approve the run");
  await expect(first.card(/Treasury/)).toContainText("The run “Wages, January” has paid 1 of 1 row");
  await sender.submitRun("wages, january", rows, "Send the run");
  await expect(sender.page.getByRole("alert")).toContainText("Nothing new was paid");

  await sender.page.getByLabel("Its rows").setInputFiles("test/sheets/wages-after-a-cover.xlsx");
  await expect(sender.page.getByText(/The file has [2-9] rows/)).toBeVisible();
});

test("a treasury's rent that was collected is not paid in a run as well", async ({ town }) => {
  const [treasury, landlord] = [await town.enrol(), await town.enrol()];
  const officers = [landlord, await town.enrol()];
  await treasury.names(officers, 0n);
  const terms = { name: "Hall", recipient: landlord.account, amount: 500n, nextMonth: 0n };
  const mandate = { kind: "monthly", key: treasury.key.publicKey, ...terms } as const;
  for (const officer of officers) await officer.votes({ kind: "grant", mandate }, treasury);
  const rent = { recipient: landlord.account, amount: 500n };
  const run = {
    kind: "forRun",
    key: treasury.key.publicKey,
    run: new PaymentRun("Bills", [{ ...rent, reference: "hall" }]).id,
    credits: 500n,
  } as const;
  for (const officer of officers) await officer.votes({ kind: "grant", mandate: run }, treasury);
  await landlord.does({ kind: "collect", payer: treasury.account, name: "Hall", ...rent });
  const phone = await treasury.phone();
  await phone.submitRun("Bills", `account,credits,reference\n${landlord.number},500,hall\n`, "Send the run");
  await phone.confirm();
  await expect(phone.page.getByText("Row 1 was left out")).toBeVisible();
  expect((await treasury.state())?.balance).toBe(500n);
});

test("a rent is not set up again under another spelling", async ({ town }) => {
  const [tenant, landlord] = [await town.enrol(), await town.enrol()];
  await tenant.rentsFrom(landlord, "Rent", 300n);
  const phone = await tenant.phone();
  await phone.unfold("Set up a monthly payment");
  await phone.submit({ "What it is": "rent", "Who collects it": landlord.number, "Each month": "300" }, "Review it");
  await expect(phone.card("Monthly payments")).toContainText("There is a payment called “Rent” already");
});

test("a rent that was paid by hand is not collected as well, whatever its reference", async ({ town }) => {
  const [ann, ben, landlord] = [await town.enrol(), await town.enrol(), await town.enrol()];
  for (const tenant of [ann, ben]) await tenant.rentsFrom(landlord, "Rent", 300n);
  const [anns, bens, landlords] = [await ann.phone(), await ben.phone(), await landlord.phone()];
  await anns.submit({ "To account": landlord.number, Credits: "300", Reference: "rent" }, "Review");
  await anns.press("Pay now");
  await anns.saved();
  await town.network.settle();
  await landlords.unfold("Collect a monthly payment");
  await landlords.submit({ "From account": ann.number }, "Collect");
  await expect(landlords.page.getByRole("main")).toContainText("Nothing is due");
  await anns.submit({ "To account": landlord.number, Credits: "300", Reference: "RENT" }, "Review");
  await expect(anns.dialog.getByLabel("Something else")).toBeDisabled();

  for (const [Reference, choice, owed] of [
    ["Deposit", "Something else", "Collect 300 credits"],
    ["Flat 2", `“Rent” for ${monthWords(thisMonth())}`, "Nothing is due"],
  ] as const) {
    await bens.submit({ "To account": landlord.number, Credits: "300", Reference }, "Review");
    await bens.dialog.getByLabel(choice).check();
    await bens.look(Reference);
    await bens.confirm();
    await bens.saved();
    await town.network.settle();
    await landlords.page.reload();
    await landlords.unfold("Collect a monthly payment");
    await landlords.submit({ "From account": ben.number }, "Collect");
    await expect(landlords.page.getByRole("main")).toContainText(owed);
  }
});

test("a tenant sees that the rent bounced, and the landlord sees who has not paid, on any device", {
  tag: "@firefox",
}, async ({ town }) => {
  const [ann, ben, cy, landlord] = [await town.enrol(), await town.enrol(100n), await town.enrol(), await town.enrol()];
  for (const tenant of [ann, ben, cy]) await tenant.rentsFrom(landlord, "Rent", 300n);
  const first = await landlord.phone();
  await first.collect(`${ann.number}, ${ben.number}, ${cy.number}`);
  await expect(first.log).toContainText(/Refused.*the payer has too few credits/);
  await expect(first.balance).toHaveText("1,600 credits");
  await town.network.settle();
  await cy.votes({ kind: "cancel", name: "Rent" });

  const second = await (await landlord.addsDevice()).phone();
  await expect(second.page.getByRole("list", { name: "Who pays you" }).getByRole("listitem")).toHaveText([
    new RegExp(`${ben.number}.*Not paid for`),
    new RegExp(`${cy.number}.*no longer have a monthly payment`),
    new RegExp(`${ann.number}.*Paid for`),
  ]);
  await second.look("landlord");

  const bens = await ben.phone();
  const notice = bens.page.getByText("“Rent” bounced on");
  await expect(notice).toBeVisible();
  await expect(bens.statement.first()).toContainText(`Bounced: 300 credits to ${landlord.number}`);
  await bens.look("bounced");
  await ann.does({ kind: "transfer", recipient: ben.account, amount: 200n });
  await bens.press("Pay this month's");
  await bens.confirm();
  await expect(bens.mandates).toContainText("Paid for");
  await expect(notice).toBeHidden();
});
