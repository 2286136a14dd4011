/** How long a landlord waits for the review of a collection, and for its receipts. */
import { expect } from "@playwright/test";
import { test } from "./town.ts";

for (const count of [2, 200]) {
  test(`the rent of ${count} tenants`, async ({ town }) => {
    const landlord = await town.enrol(0n);
    const numbers: string[] = [];
    const moveIn = async () => {
      const tenant = await town.enrol(1n);
      await tenant.rentsFrom(landlord, "Rent", 1n);
      numbers.push(tenant.number);
    };
    while (numbers.length < count) await Promise.all(Array.from({ length: Math.min(count, 25) }, moveIn));
    const phone = await landlord.phone();
    await phone.unfold("Collect a monthly payment");

    const start = performance.now();
    await phone.submit({ "From account": numbers.join() }, "Collect");
    await phone.dialog.waitFor();
    const reviewed = performance.now();
    await phone.confirm();
    const confirmed = performance.now();
    await expect(phone.balance).toHaveText(`${count} credits`, { timeout: 200_000 });
    console.log(
      `${count}: reviewed in ${Math.round(reviewed - start)} ms, paid in ${Math.round(performance.now() - confirmed)} ms`,
    );
  });
}
