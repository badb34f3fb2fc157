/**
 * The formats and replay rules of releases before 0.5. The converters translate bytes or JSON to a
 * later format, and use no other package of the broker, so a change to a current class cannot
 * change what they read.
 */
package dev.headstart.broker.legacy;
