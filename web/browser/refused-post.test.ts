/** What a member has written is not lost. */
import { expect } from "@playwright/test";
import { test } from "./town.ts";

test("a refused post keeps its text", async ({ town }) => {
  const ann = await town.enrol();
  const space = await ann.does({ kind: "createSpace", name: "Garden", open: true });
  const anns = await ann.phone();
  await anns.visitSpace(Number(space));
  // Another device takes the post's number.
  let left: Promise<unknown> | undefined;
  await anns.page.route(/v1\/batch/, async (route) => {
    if (route.request().postDataBuffer()?.includes("The beans")) {
      left ??= ann.does({ kind: "leave", space });
      await left;
    }
    await route.continue();
  });
  await anns.submit({ "Write a post": "The beans are up" }, "Post");
  await expect(anns.log).toContainText("Not done");
  await ann.does({ kind: "join", space });
  await expect(anns.page.getByLabel("Write a post")).toHaveValue("The beans are up");
});
