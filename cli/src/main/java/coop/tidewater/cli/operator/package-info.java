/** The commands that found, run and repair a node. */
package coop.tidewater.cli.operator;
