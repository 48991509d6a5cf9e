package labeljoin.server.grpc;

import io.netty.util.AsciiString;
import org.jspecify.annotations.Nullable;

/** The header fields that route a call. Of a repeated field it has the first. */
record CallHeaders(
    @Nullable AsciiString method,
    @Nullable AsciiString path,
    @Nullable AsciiString contentType,
    @Nullable AsciiString encoding,
    @Nullable AsciiString authorization) {}
