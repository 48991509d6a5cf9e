package labeljoin.core.join;

/** Selects predictions by their keys. */
@FunctionalInterface
public interface PredictionFilter {
  boolean matches(long idHash, long eventTime);
}
