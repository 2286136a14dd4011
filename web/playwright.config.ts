import { defineConfig } from "@playwright/test";

/** Firefox must ask nothing of the outside world. */
const OFFLINE_FIREFOX = {
  "app.normandy.enabled": false,
  "app.update.disabledForTesting": true,
  "browser.newtabpage.enabled": false,
  "browser.region.network.url": "",
  "browser.safebrowsing.downloads.enabled": false,
  "browser.safebrowsing.malware.enabled": false,
  "browser.safebrowsing.phishing.enabled": false,
  "browser.topsites.contile.enabled": false,
  "datareporting.healthreport.uploadEnabled": false,
  "datareporting.usage.uploadEnabled": false,
  "dom.push.connection.enabled": false,
  "extensions.update.enabled": false,
  "media.gmp-manager.updateEnabled": false,
  "network.captive-portal-service.enabled": false,
  "network.connectivity-service.enabled": false,
  "network.dns.disabled": true,
  "network.manage-offline-status": false,
  "network.proxy.type": 0,
  "network.trr.mode": 5,
};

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
    {
      name: "firefox",
      testMatch: "*.test.ts",
      grep: /@firefox/,
      // The ordinary Firefox, through WebDriver BiDi. Playwright 1.66 sends a command that Firefox 153 lacks.
      use: {
        browserName: "firefox",
        channel: "moz-firefox",
        launchOptions: {
          executablePath: process.env.FIREFOX ?? "/usr/bin/firefox-esr",
          firefoxUserPrefs: OFFLINE_FIREFOX,
          downloadsPath: `test-results/downloads-${process.pid}`,
        },
      },
    },
    { name: "benchmark", testMatch: "*.benchmark.ts", workers: 1 },
    { name: "capture", testMatch: "capture.ts" },
    { name: "screenshots", testMatch: "screenshots.ts" },
  ],
});
