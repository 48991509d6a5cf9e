package labeljoin.learning.importer;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import labeljoin.core.ServiceException;
import labeljoin.core.format.Sha256;
import labeljoin.core.model.Model;
import labeljoin.core.record.Schema;
import labeljoin.learning.model.Artifacts;
import labeljoin.learning.model.Forest;
import labeljoin.learning.model.Input;

/**
 * An XGBoost or LightGBM model, compiled to an artifact.
 *
 * @param notes the manifest's description of the source file
 */
public record ImportedModel(byte[] artifact, Map<String, String> notes) {
  /** The note that marks an imported version. Its value is the library's name. */
  public static final String FORMAT_NOTE = "imported_from";

  public static final String SOURCE_HASH_NOTE = "source_sha256";

  /** The note of a model that reads merchant features, and so serves with the learner's tables. */
  public static final String TABLES_NOTE = "merchant_tables";

  /** Compiles a model file, or throws a {@link ServiceException} that says why it is refused. */
  public static ImportedModel compileFile(byte[] file, Schema schema) {
    return compileFile(file, schema, ModelHeap.UNLIMITED);
  }

  /** Also refuses a model that does not fit in {@code heap}. */
  public static ImportedModel compileFile(byte[] file, Schema schema, ModelHeap heap) {
    try {
      SourceModel model = parseText(new String(file, StandardCharsets.UTF_8), schema);
      Forest forest = ForestCompiler.compileModel(model, schema, heap);
      if (model.trees().isEmpty() || !forest.isFinite()) {
        throw ServiceException.invalid(
            "the model has no trees, or a leaf or base score with infinite or undefined log-odds");
      }
      Map<String, String> notes =
          new TreeMap<>(
              Map.of(FORMAT_NOTE, model.format(), SOURCE_HASH_NOTE, Sha256.computeHash(file)));
      if (forest.inputs().stream().anyMatch(input -> input.kind() == Input.Kind.DERIVED_FEATURE)) {
        notes.put(TABLES_NOTE, "learner");
      }
      return new ImportedModel(Artifacts.encode(forest, List.of()), notes);
    } catch (JsonProcessingException e) {
      throw ServiceException.invalid(
          "the model file has invalid JSON (XGBoost writes JSON only to a name that ends in .json): "
              + e.getOriginalMessage());
    } catch (IllegalArgumentException | IndexOutOfBoundsException e) {
      throw ServiceException.invalid("the model file is malformed: " + e.getMessage());
    }
  }

  /** Returns a model for logged records. It has no merchant tables, so it derives no feature. */
  public Model loadModel() {
    return Artifacts.load(artifact, List.of());
  }

  private static SourceModel parseText(String text, Schema schema) throws JsonProcessingException {
    if (text.startsWith("tree\n") || text.startsWith("tree\r\n")) {
      return LightgbmParser.parseModel(text.replace("\r\n", "\n"), schema);
    }
    if (text.stripLeading().startsWith("{") || text.stripLeading().startsWith("[")) {
      // XGBoost writes NaN as the condition of a categorical split.
      return XgboostParser.parseModel(
          JsonMapper.builder()
              .enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS)
              .build()
              .readTree(text));
    }
    throw ServiceException.invalid(
        "the model file is neither XGBoost JSON nor LightGBM text; write it with save_model");
  }
}
