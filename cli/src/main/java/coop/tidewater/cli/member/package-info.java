/** The commands of members and officers. */
package coop.tidewater.cli.member;
