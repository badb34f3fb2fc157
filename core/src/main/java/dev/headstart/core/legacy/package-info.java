/** The records and settings of earlier releases that brokers, tools and clients all read. */
package dev.headstart.core.legacy;
