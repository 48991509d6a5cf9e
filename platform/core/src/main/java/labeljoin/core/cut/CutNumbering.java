package labeljoin.core.cut;

import java.util.List;
import java.util.stream.Stream;
import labeljoin.core.format.GapNumbering;

/**
 * The numbers of the cuts.
 *
 * @param gaps in ascending order
 */
public record CutNumbering(List<Gap> gaps) implements GapNumbering {
  public static final CutNumbering CONSECUTIVE = new CutNumbering(List.of());

  /** Cut {@code nextCut} follows {@code lastCut}. */
  public record Gap(long lastCut, long nextCut) implements GapNumbering.Gap {
    @Override
    public long getLastNumber() {
      return lastCut;
    }

    @Override
    public long getNextNumber() {
      return nextCut;
    }
  }

  /** Returns the numbering in which {@code nextCut} follows {@code lastCut}, the newest cut. */
  public CutNumbering addGap(long lastCut, long nextCut) {
    return new CutNumbering(
        Stream.concat(gaps.stream(), Stream.of(new Gap(lastCut, nextCut))).toList());
  }
}
