import { defineConfig } from "@playwright/test";

export default defineConfig({
  testDir: "browser",
  // A worker runs a browser and a network of four nodes, which want some three cores and 2 GB.
  workers: Number(process.env.BROWSER_WORKERS || 1),
  fullyParallel: true,
  timeout: 300_000,
  expect: { timeout: 60_000 },
  reporter: "list",
  use: { actionTimeout: 60_000, launchOptions: { executablePath: process.env.CHROMIUM ?? "/usr/bin/chromium" } },
  projects: [
    { name: "tests", testMatch: "*.test.ts" },
    { name: "benchmark", testMatch: "*.benchmark.ts", workers: 1 },
    { name: "screenshots", testMatch: "screenshots.ts" },
  ],
});
