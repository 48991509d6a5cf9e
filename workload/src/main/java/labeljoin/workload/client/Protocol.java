package labeljoin.workload.client;

/** The protocol that carries writes and bulk reads. */
public enum Protocol {
  HTTP,
  GRPC
}
