import { defineConfig } from "@playwright/test";

export default defineConfig({
  testDir: "browser",
  // Each test runs a network of its own, which is all that a small machine can carry.
  workers: 1,
  timeout: 300_000,
  expect: { timeout: 60_000 },
  reporter: "list",
  use: { actionTimeout: 60_000, launchOptions: { executablePath: process.env.CHROMIUM ?? "/usr/bin/chromium" } },
  projects: [
    { name: "tests", testMatch: "*.test.ts" },
    { name: "benchmark", testMatch: "*.benchmark.ts" },
    { name: "screenshots", testMatch: "screenshots.ts" },
  ],
});
