/** A rent on its landlord's terms, from the sheet to the refund. */
import { expect } from "@playwright/test";
import { monthWords } from "../page/words.ts";
import { test, thisMonth } from "./town.ts";

const firstOf = (month: bigint) => new Date(Date.UTC(1970, Number(month))).toISOString().slice(0, 10);

test("a tenant accepts by the link, cannot wipe a month, and a leaver is refunded", async ({ town }) => {
  const [ann, ben, landlord] = [await town.enrol(), await town.enrol(), await town.enrol()];
  const [anns, landlords] = [await ann.phone(), await landlord.phone()];
  const rents = landlords.card("Rents");
  await rents.getByText("Set rents from a sheet").click();
  const buffer = Buffer.from(`account,rent\n#${ann.number},600\n#${ben.number},400\n`);
  await rents.getByLabel("The rent roll").setInputFiles({ name: "roll.csv", mimeType: "text/csv", buffer });
  await expect(rents).toContainText("2 rents, of 1,000 credits a month");
  await landlords.submit({ "Its first day": firstOf(thisMonth()) }, "Review the rents");
  await landlords.confirm();
  await rents.getByText("Your rent roll (2)").click();
  await rents.getByText("What you can do").first().click();
  await landlords.look("rent-roll");

  await anns.paste(await landlords.link("The rent's link"));
  await expect(anns.card("A rent")).toContainText("600 credits a month");
  await anns.submit({ "Your ceiling": "650" }, "Accept the rent");
  await expect(anns.dialog).toContainText("up to 650 credits");
  await anns.look("accept-rent");
  await anns.confirm();
  await anns.saved();
  await expect(anns.card("A rent")).toContainText("Its ceiling is 650 credits");

  await anns.page.evaluate(() => location.assign("#"));
  await expect(anns.mandates).toContainText("Up to 650 credits a month");
  await anns.press("Stop it");
  await expect(anns.dialog).toContainText("You still owe each month");
  await anns.confirm();
  await anns.saved();
  await expect(anns.page.getByRole("list", { name: "You owe" })).toContainText("600 credits left");
  await expect(landlords.page.getByRole("list", { name: "Owed to you" })).toContainText("600 credits left");

  await anns.card("Rents").getByText("What you can do").click();
  await anns.submit({ "They may collect up to": "650" }, "Allow it");
  await anns.confirm();
  await anns.saved();
  await landlords.collect(ann.number);
  await landlords.saved();
  await town.network.settle();
  expect((await ann.state())?.balance).toBe(400n);

  await rents.getByRole("list", { name: "Rents to you" }).getByText("What you can do").click();
  await landlords.submit({ "The new rent": "700", "As of": firstOf(thisMonth() + 3n) }, "Change the rent");
  await landlords.confirm();
  await expect(landlords.page.locator("body")).toContainText("above its tenant's ceiling");
  await landlords.submit({ "Their last day": firstOf(thisMonth()).replace(/01$/, "15") }, "End the rent");
  await landlords.confirm();
  await expect(rents.getByRole("list", { name: "Rents to you" })).toHaveCount(0);

  await rents.getByText("Refund a month of rent").click();
  const month = firstOf(thisMonth()).slice(0, 7);
  await landlords.submit(
    { "Who paid it": ann.number, "Which month": month, "Refunded in all": "300" },
    "Review the refund",
  );
  await expect(landlords.dialog).toContainText(`the refund of “Rent” for ${monthWords(thisMonth())}`);
  await landlords.confirm();
  await expect(anns.page.getByRole("list", { name: "Owed to you" })).toContainText(`Rent (${month})`);
});
