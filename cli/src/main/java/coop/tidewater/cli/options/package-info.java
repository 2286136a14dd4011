/** The options and steps that many commands share. */
package coop.tidewater.cli.options;
