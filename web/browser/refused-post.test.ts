/** What a member has written is not lost. */
import { expect } from "@playwright/test";
import { test } from "./town.ts";

test("a refused post keeps its text", async ({ town }) => {
  const ann = await town.enrol();
  const space = await ann.does({ kind: "createSpace", name: "Garden", open: true });
  const anns = await ann.phone();
  await anns.visitSpace(Number(space));
  await town.steward.act({ kind: "setFrozen", account: ann.account, frozen: true });
  await town.network.settle();
  await anns.submit({ "Write a post": "The beans are up" }, "Post");
  await expect(anns.log).toContainText(/frozen/);
  await expect(anns.page.getByLabel("Write a post")).toHaveValue("The beans are up");
});
