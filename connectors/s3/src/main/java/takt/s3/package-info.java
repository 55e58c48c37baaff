/** Exports and archives in S3, or in a store that speaks its protocol. */
package takt.s3;
