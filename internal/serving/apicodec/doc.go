// Package apicodec encodes and decodes the API's batches without the allocations of the generated code, which
// makes one for every string and nested message. Tests compare each function with the standard implementation.
package apicodec
