package labeljoin.core.aggregate;

import java.util.ArrayList;
import java.util.List;
import labeljoin.core.record.Aggregate;
import labeljoin.core.record.Schema;

/** An aggregate with its permanent index in the {@link Schema}. */
public record Declaration(int featureIndex, Aggregate aggregate) {
  /** Returns those of the aggregates that are not retired. */
  public static List<Declaration> listDeclarations(Schema schema) {
    List<Declaration> declarations = new ArrayList<>();
    for (int index = 0; index < schema.features().size(); index++) {
      Schema.Feature feature = schema.features().get(index);
      Aggregate aggregate = feature.aggregate();
      if (aggregate != null && !feature.retired()) {
        declarations.add(new Declaration(index, aggregate));
      }
    }
    return List.copyOf(declarations);
  }
}
